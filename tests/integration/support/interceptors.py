"""Proxies in front of a test cluster's etcd or store nodes, through which a test decides the fate of each request."""

import contextlib
import errno
import json
import threading
from functools import partial

from harness.etcd_protocol import METHODS, decode_grpc_body, encode_grpc_body, is_commit_transaction
from harness.http_proxy import HttpProxy, Request, create_tls_contexts
from support.file_model import TIMEOUT_SECONDS

STORE_GET_PATH = "/v1/get"
GRPC_PERMISSION_DENIED = 7


def forward_request(body, forward):
    return forward()


def refuse_commit(body, forward):
    if not is_commit_transaction(json.loads(body or b"{}")):
        return forward()
    return 403, json.dumps({"code": GRPC_PERMISSION_DENIED, "message": "injected error"}).encode()


class Interceptor(HttpProxy):
    """Serves until the test ends, with the test cluster's own certificate.

    Requests under `path_prefix` go to intercept(body, forward), which returns (status, body), as forward() does, or
    None to close the connection. A gRPC call to etcd takes the form of the JSON gateway for that.
    """

    def __init__(self, testbed, target_address, path_prefix=""):
        self.path_prefix = path_prefix
        self.intercept = forward_request
        tls_contexts = create_tls_contexts(testbed.cluster.get_tls_files())
        super().__init__(target_address.rpartition(":")[0], target_address, *tls_contexts)
        testbed.exit_stack.enter_context(self)

    def compute_reply(self, request):
        if request.target not in METHODS:
            return self.apply_rule(request)
        gateway_path, request_type, response_type = METHODS[request.target]
        body = json.dumps(decode_grpc_body(request_type, request.body)).encode()
        reply = self.apply_rule(Request("POST", gateway_path, {}, body))
        if reply is None:
            return None
        status, message = reply[0], json.loads(reply[1])
        if status == 200:
            return 200, encode_grpc_body(response_type, message), {"grpc-status": "0"}
        if "code" in message:
            return 200, b"", {"grpc-status": str(message["code"]), "grpc-message": message["message"]}
        return reply

    def apply_rule(self, request):
        forward = partial(self.forward_request, request)
        return self.intercept(request.body, forward) if request.target.startswith(self.path_prefix) else forward()

    @contextlib.contextmanager
    def use_rule(self, intercept):
        self.intercept = intercept
        yield
        self.intercept = forward_request

    @contextlib.contextmanager
    def hold_commits(self, *, is_applied):
        """Holds every commit during the block, before or after etcd applies it, and then drops its connection.

        Yields a function that waits for the first one and returns a function that sends it to etcd again.
        """
        forwards = []
        held_event, released_event = threading.Event(), threading.Event()

        def hold_commit(body, forward):
            if not is_commit_transaction(json.loads(body or b"{}")):
                return forward()
            if is_applied:
                forward()
            forwards.append(forward)
            held_event.set()
            released_event.wait(TIMEOUT_SECONDS)
            return None

        def wait_for_commit():
            assert held_event.wait(TIMEOUT_SECONDS), "the mount sent no commit"
            return forwards[0]

        with self.use_rule(hold_commit):
            yield wait_for_commit
        released_event.set()

    @contextlib.contextmanager
    def fail_close(self, job):
        """Runs the block while the commit of `job`'s close of `fd` is held, and then makes that close give EIO."""
        held_event, released_event = threading.Event(), threading.Event()

        def hold_and_refuse_commit(body, forward):
            if not is_commit_transaction(json.loads(body or b"{}")):
                return forward()
            held_event.set()
            released_event.wait(TIMEOUT_SECONDS)
            return refuse_commit(body, forward)

        with self.use_rule(hold_and_refuse_commit):
            job.send_statements("os.close(fd)")
            assert held_event.wait(TIMEOUT_SECONDS), "the mount sent no commit"
            yield
            released_event.set()
            assert json.loads(job.process.stdout.readline()) == errno.EIO


def read_config(testbed):
    return testbed.cluster.read_config()


def use_intercepted_mount(testbed, config=None):
    """Replaces the testbed's local host with one that reaches etcd only through the returned interceptor."""
    interceptor = Interceptor(testbed, read_config(testbed)["meta"]["endpoints"][0])
    testbed.use_private_mount({"meta.endpoints": [interceptor.address], **(config or {})})
    return interceptor


def intercept_store_gets(testbed):
    """Puts an interceptor in front of each store node, for the mounts that start from now on, and returns them."""
    testbed.is_cluster_reusable = False
    interceptors = []
    for node in testbed.cluster.list_nodes("store"):
        interceptors.append(Interceptor(testbed, node["address"], STORE_GET_PATH))
        testbed.cluster.restart(node["name"], config={"store_node.advertise_address": interceptors[-1].address})
    return interceptors
