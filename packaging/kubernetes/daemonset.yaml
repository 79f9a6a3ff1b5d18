# One mount at /mnt/sparsefs on each node with the label sparsefs/mount=true. See docs/containers.md.
apiVersion: v1
kind: Namespace
metadata:
  name: sparsefs
  labels:
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: sparsefs-mount
  namespace: sparsefs
spec:
  selector:
    matchLabels:
      app.kubernetes.io/name: sparsefs-mount
  # The new pod takes over the live mount before the old pod is deleted. The default strategy would unmount first.
  updateStrategy:
    type: RollingUpdate
    rollingUpdate:
      maxSurge: 5%
      maxUnavailable: 0
  template:
    metadata:
      labels:
        app.kubernetes.io/name: sparsefs-mount
    spec:
      nodeSelector:
        sparsefs/mount: "true"
      tolerations:
        - operator: Exists
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      # The mount must see the deaths of jobs, and a handover needs both processes in one PID namespace.
      hostPID: true
      # The certificate names the host. Declare no ports: they would keep the new pod from starting beside the old one.
      hostNetwork: true
      # Longer than mount.shutdown_timeout.
      terminationGracePeriodSeconds: 120
      containers:
        - name: mount
          image: registry.example.com/sparsefs:VERSION
          command: ["supervise-mount", "--config", "/etc/sparsefs/mount-0.toml", "/mnt/sparsefs"]
          # For AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, with the S3 backend.
          envFrom:
            - secretRef: {name: sparsefs-environment, optional: true}
          securityContext:
            privileged: true  # Bidirectional propagation requires it.
          # A network probe would be answered by the old pod.
          readinessProbe:
            exec:
              command: ["sh", "-c", "test -s /run/sparsefs-ready && sparsefs stats /mnt/sparsefs >/dev/null"]
            timeoutSeconds: 10
          # No requests: on a full node, the scheduler would preempt a job to fit the new pod beside the old one.
          resources: {}
          volumeMounts:
            - {name: config, mountPath: /etc/sparsefs, readOnly: true}
            - {name: data, mountPath: /var/lib/sparsefs}
            - {name: mountpoint-parent, mountPath: /mnt, mountPropagation: Bidirectional}
      volumes:
        - name: config
          hostPath: {path: /etc/sparsefs, type: Directory}
        - name: data
          hostPath: {path: /var/lib/sparsefs, type: DirectoryOrCreate}
        - name: mountpoint-parent
          hostPath: {path: /mnt, type: Directory}
