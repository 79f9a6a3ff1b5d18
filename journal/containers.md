# A mount in a container

Kubernetes fleets install node software as a DaemonSet. It had to keep what the systemd unit gives: an upgrade under running
jobs, and volumes that work again after a crash ([handover](handover.md)).

## The container's main process

The first plan was `sparsefs mount --take-over` as the command, with `maxSurge`, so that the new pod starts before the old
one is deleted. It fails in two ways. Both were reproduced with runc, by doing what a kubelet would do:

- The old process exits with 0 after the handover, and a DaemonSet's containers always restart. The restarted one took the
  mount back, and the new one exited with 0. The SIGTERM for the old pod then unmounted, and the job got ENOTCONN.
- When the main process dies, the runtime kills the rest of the container, and with it the helper that keeps the FUSE
  connection. After the restart, the job's volume still gave ENOTCONN.

| Option | Verdict |
|---|---|
| The default roll-out: delete, then create | Unmounts under the jobs. Their volumes gave ENOTCONN |
| The same, and jobs mount the parent directory with `HostToContainer` | New opens worked after SIGTERM and after SIGKILL, but descriptors are lost, and a job sees all of `/mnt`. Documented for cold restarts |
| The pod installs the binary on the host and drives systemd | Not built. It would survive the pod's deletion, but escapes its logs and resource accounting, and needs systemd |
| A CSI driver | Not built. Its FUSE process has the same lifetime problem |
| A supervisor that outlives the mount process | Chosen: `packaging/supervise-mount` |

The supervisor passes `--take-over` only once. Otherwise an old release in a crash loop would take the mount from the release
that fixes it. If that first start fails, the container exits, so the kubelet's back-off limits how often a failing handover
pauses the jobs.

Readiness has the same trap. Both pods share the host's network and the mountpoint, so the old process would answer a probe of
the metrics port or a plain `sparsefs stats`, and the old pod would be deleted before the handover. The probe therefore also
needs the `ready` line that this container's own process printed.

What remains: deleting the serving pod, or killing its whole container, ends the connection. Only a keeper outside the pod
could prevent that.

## Resource requests

The pod first requested 2 cores and 4 GiB. With the real scheduler and DaemonSet controller, and a job that filled the rest of
the node, `rollout restart` deleted the job: "preempting to accommodate a higher priority pod". Validation of the manifest
and the runc tests could not show that.

| Option | Verdict |
|---|---|
| Keep the requests, with a priority class that never preempts | Not run. The upgrade would wait for the job's end, and the pod would lose the protection from eviction that `system-node-critical` gives |
| Small requests | Not run. They make the preemption rarer, and do not exclude it |
| No requests | Chosen: the job survived. The cost is the lowest CPU weight, whose effect was not measured |

## The image

A base image needs a registry at build time. The package already has every library but glibc, so the image adds the build
machine's glibc, `sh` and `sleep`, and writes the OCI layout directly: 56 MiB, 132 MiB unpacked, in 7 s. The cost is that a
scanner finds no package database in it, and that its glibc is as recent as the build machine's.

## What needed no change

The mount's code. A handover between two mount namespaces and a writer that is PID 1 or dies with its PID namespace were the
suspects, and all passed at once. The successor's unmount also reaches the host, although the namespace that made the mount
is gone.

A kubelet was not tried: it changes kernel settings of the whole machine, which was shared.
