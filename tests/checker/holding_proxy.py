"""A proxy that delivers a commit request after its sender has given up."""

import asyncio
from pathlib import Path

from harness.etcd_proxy import EtcdProxy, Transaction


class HoldingEtcdProxy(EtcdProxy):
    """With commit_fault="hold_request", a commit partitions its host from etcd until commit_fault is reset.

    The commit then reaches etcd before any other request of that host. `host_proxies` are all proxies of the host.
    """

    def __init__(
        self, loop: asyncio.AbstractEventLoop, target: str, tls_files: dict[str, Path], host_proxies: list[EtcdProxy]
    ):
        self._host_proxies = host_proxies
        super().__init__(loop, target, tls_files)

    async def _inject_commit_fault(self, transaction: Transaction, client_writer: asyncio.StreamWriter) -> None:
        if self.commit_fault != "hold_request":
            await super()._inject_commit_fault(transaction, client_writer)
            return
        self.commit_fault_count += 1
        for proxy in self._host_proxies:
            proxy.blocked_directions = {"request", "reply"}
        try:
            while self.commit_fault == "hold_request":
                await asyncio.sleep(0.05)
            await self._send_copy(transaction, timeout_seconds=1)
        finally:
            for proxy in self._host_proxies:
                proxy.blocked_directions = set()
            client_writer.transport.abort()
