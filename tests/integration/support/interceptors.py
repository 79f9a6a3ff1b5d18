"""Proxies in front of a test cluster's etcd or store nodes, through which a test decides the fate of each request."""

import contextlib
import http.client
import ssl
import threading
import tomllib
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.proxy import is_commit_request
from support.file_model import TIMEOUT_SECONDS

STORE_GET_PATH = "/v1/get"


def forward_request(body, forward):
    return forward()


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        forward = partial(self.server.send_to_target, self.command, self.path, body, dict(self.headers))
        reply = self.server.intercept(body, forward) if self.path.startswith(self.server.path_prefix) else forward()
        self.close_connection = reply is None
        if reply is not None:
            self.send_response_only(reply[0])
            self.send_header("Content-Length", len(reply[1]))
            self.end_headers()
            self.wfile.write(reply[1])

    do_GET = do_PUT = do_DELETE = do_POST


class Interceptor(ThreadingHTTPServer):
    """Serves until the test ends, with the test cluster's own certificate.

    Requests under `path_prefix` go to intercept(body, forward), which returns (status, body), as forward() does, or
    None to close the connection.
    """

    request_queue_size = 128

    def __init__(self, testbed, target_address, path_prefix=""):
        self._target_address = target_address
        self._client_tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        server_tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        paths = {key: testbed.cluster.directory / path for key, path in read_config(testbed)["tls"].items()}
        for context in (server_tls, self._client_tls):
            context.load_cert_chain(paths["certificate_file"], paths["key_file"])
            context.load_verify_locations(paths["ca_file"])
        super().__init__((target_address.rpartition(":")[0], 0), RequestHandler)
        self.socket = server_tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.address = "{}:{}".format(*self.server_address)
        self.path_prefix = path_prefix
        self.intercept = forward_request
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()
        testbed.exit_stack.enter_context(self)
        testbed.exit_stack.callback(self.shutdown)

    def handle_error(self, request, client_address):
        """Killed mounts and abandoned requests reset their connections."""

    def send_to_target(self, method, path, body, headers):
        connection = http.client.HTTPSConnection(
            self._target_address, timeout=TIMEOUT_SECONDS, context=self._client_tls
        )
        with contextlib.closing(connection):
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()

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
            if not is_commit_request(body):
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


def read_config(testbed):
    return tomllib.loads(testbed.cluster.config_path.read_text())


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
