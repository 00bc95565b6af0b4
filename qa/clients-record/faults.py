"""Faults of whole machines. Each strikes, yields its victims, and is cured when it is resumed."""
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator

from machines import CLIENTS_ADDRESS, CONTROL, WORKERS, ZONES, Cluster, address, cut_power, send, sh

Strike = Iterator[list[str]]


class Faults:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)

    def _leader(self) -> str:
        return self.cluster.host_of("server", "leader")

    def _workers(self, count: int) -> list[str]:
        return self.random.sample(WORKERS, count)

    def calm(self) -> Strike:
        yield []

    def dead_worker(self) -> Strike:
        return self._off(self._workers(1))

    def dead_leader(self) -> Strike:
        return self._off([self._leader()])

    def frozen_worker(self) -> Strike:
        return self._frozen(self._workers(1))

    def frozen_leader(self) -> Strike:
        return self._frozen([self._leader()])

    def frozen_namenode(self) -> Strike:
        return self._frozen([self.cluster.host_of("namenode", "active")])

    def split_leader(self) -> Strike:
        """The leader keeps two workers and the clients, and on S3 the store too."""
        hosts = [self._leader(), *self._workers(2)]
        return self._hearing_only(hosts, hosts)

    def leader_without_workers(self) -> Strike:
        return self._hearing_only([self._leader()], CONTROL)

    def namenode_without_workers(self) -> Strike:
        return self._hearing_only([self.cluster.host_of("namenode", "active")], CONTROL)

    def slow_link(self) -> Strike:
        [host] = self._workers(1)
        ends = [(f"v{host}", None), ("eth0", host)]
        for device, where in ends:
            sh(f"tc qdisc replace dev {device} root tbf rate 256kbit burst 16k latency 200ms", where)
        yield [host]
        for device, where in ends:
            sh(f"tc qdisc del dev {device} root", where)

    def slow_disk(self) -> Strike:
        [host] = self._workers(1)
        stall = f"mountpoint -q {host}; fsfreeze -f {host}; sleep 2; fsfreeze -u {host}"
        return self._repeatedly([host], lambda: sh(stall))

    def old_disks(self) -> Strike:
        """The leader's machine and a worker come back as they were half a minute of load ago."""
        hosts = [self._leader(), *self._workers(1)]
        for host in hosts:
            send([host], signal.SIGSTOP)
            sh(f"cp -a {host}/d {host}.old")
            send([host], signal.SIGCONT)
        time.sleep(30)
        self.cluster.becomes_healthy()
        return self._off(hosts, "rm -rf {0}/d; mv {0}.old {0}/d; sync -f {0}")

    def empty_disks(self) -> Strike:
        return self._off(self._workers(2), "rm -rf {0}/d")

    def lost_zone(self) -> Strike:
        leader = self._leader()
        return self._off(next(hosts for hosts in ZONES.values() if leader in hosts), "rm -rf {0}/d")

    def blackout(self) -> Strike:
        hosts = [host for zone in ZONES.values() for host in zone]
        cut_power(hosts)
        self.cluster.start(hosts)
        yield hosts

    def slow_worker(self) -> Strike:
        return self._slow(self._workers(1))

    def slow_leader(self) -> Strike:
        return self._slow([self._leader()])

    def silent_bucket(self) -> Strike:
        """Lasts longer than the ten tries of one request."""
        sh("kill -STOP $(cat minio.pid); sleep 120; kill -CONT $(cat minio.pid)")
        yield ["minio"]

    def _slow(self, hosts: list[str]) -> Strike:
        """The machines stand still for most of each second, which no timeout calls a pause."""
        def stutter() -> None:
            send(hosts, signal.SIGSTOP)
            time.sleep(0.7)
            send(hosts, signal.SIGCONT)
            time.sleep(0.1)
        return self._repeatedly(hosts, stutter)

    def _repeatedly(self, hosts: list[str], stall: Callable[[], object]) -> Strike:
        cured = threading.Event()

        def repeat() -> None:
            while not cured.wait(0.05):
                stall()
        thread = threading.Thread(target=repeat)
        thread.start()
        yield hosts
        cured.set()
        thread.join()

    def _off(self, hosts: list[str], damage: str = ":") -> Strike:
        cut_power(hosts)
        yield hosts
        for host in hosts:
            sh(damage.format(host))
        self.cluster.start(hosts)

    def _hearing_only(self, hosts: list[str], heard: list[str]) -> Strike:
        side = ", ".join([CLIENTS_ADDRESS, *map(address, heard)])
        for host in hosts:
            sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }; "
               f"add rule inet cut in iifname eth0 ip saddr != {{ {side} }} drop'", host)
        yield hosts
        for host in hosts:
            sh("nft delete table inet cut", host)

    def _frozen(self, hosts: list[str]) -> Strike:
        assert send(hosts, signal.SIGSTOP)
        yield hosts
        send(hosts, signal.SIGCONT)


NAMES = [name for name in vars(Faults) if not name.startswith("_")]
