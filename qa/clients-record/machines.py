"""A cluster in three zones, whose machines each have a network namespace and an ext4 disk of their own."""
import fcntl
import json
import os
import signal
import struct
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

CONTROL = ["c1", "c2", "c3"]
WORKERS = ["w1", "w2", "w3", "w4", "w5", "w6"]
ZONES = {f"z{i + 1}": [CONTROL[i], *WORKERS[2 * i:2 * i + 2]] for i in range(3)}
SERVERS = [f"{host}:9032" for host in CONTROL]
CLIENTS_ADDRESS = "10.91.0.1"
KEPT_VERSIONS = 100
SMALL_JVM = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:-UsePerfData"
S3_PORT = 9900
S3_KEY, S3_SECRET = "test-key", "test-secret-of-no-account"
EXT4_SHUTDOWN, WITHOUT_A_FLUSH = 0x8004587D, 2


def sh(command: str, host: str | None = None, timeout: float | None = None) -> str:
    inside = ["nsenter", f"--net=/run/netns/{host}"] if host else []
    done = subprocess.run([*inside, "bash", "-ec", command], capture_output=True, text=True, timeout=timeout)
    if done.returncode:
        raise OSError(f"{command}: {done.stderr}")
    return done.stdout


def within(seconds: float, holds: Callable[[], object], pause: float = 1) -> bool:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(pause)
    return True


def address(host: str) -> str:
    return f"10.91.0.{int(host[1:]) + (10 if host in CONTROL else 100)}"


def pids(hosts: Iterable[str]) -> list[int]:
    return [int(pid) for host in hosts for pid in sh(f"ip netns pids {host}").split()]


def send(hosts: Iterable[str], number: signal.Signals) -> list[int]:
    victims = pids(hosts)
    for pid in victims:
        with suppress(ProcessLookupError):
            os.kill(pid, number)
    return victims


def dump_threads() -> None:
    """Makes every JVM write its threads' stacks to its log."""
    for pid in pids(CONTROL + WORKERS):
        with suppress(OSError), open(f"/proc/{pid}/comm") as name:
            if name.read() == "java\n":
                os.kill(pid, signal.SIGQUIT)


def connect(hosts: Iterable[str], is_up: bool) -> None:
    for host in hosts:
        sh(f"ip link set v{host} {'master br0' if is_up else 'nomaster'}")


def cut_power(hosts: list[str]) -> None:
    """Drops what was not synced, and leaves the machines silent."""
    connect(hosts, False)
    for host in hosts:
        assert os.path.ismount(host)
        disk = os.open(host, os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_A_FLUSH))
        os.close(disk)
    within(60, lambda: not send(hosts, signal.SIGKILL), 0.2)
    for host in hosts:
        sh(f"for _ in $(seq 40); do umount {host} && break; sleep .5; done")
        mount(host)


def mount(host: str) -> None:
    sh(f"mount --mkdir -o loop,discard,noinit_itable {host}.img {host}")


class Cluster:
    """Lives in the working folder, and ends with the namespaces of `isolated`."""

    def __init__(self, product: str, is_on_s3: bool, options: str) -> None:
        self.product = product
        os.environ.update(DELTAFORGE_JAVA_OPTS=f"-Xmx400m -XX:+UseSerialGC {SMALL_JVM}",
                          XDG_STATE_HOME=os.path.abspath("state"))
        make_machines()
        if is_on_s3:
            start_s3()
            options += " --store s3://test-bucket/store"
        zones = " ".join(f"--zone {name}={','.join(hosts)}" for name, hosts in ZONES.items())
        sh(f"{product} cluster new conf --control {','.join(CONTROL)} --workers {','.join(WORKERS)} {zones} "
           f"--partitions 24 --every now --on-poison quarantine --serve-option=--keep={KEPT_VERSIONS} "
           f"--jvm 'server=-Xmx1g {SMALL_JVM}' --jvm 'namenode=-Xmx400m {SMALL_JVM}' "
           f"--jvm executor=-XX:TieredStopAtLevel=1 --jvm ingest=-XX:TieredStopAtLevel=1 {options}")
        self.start(CONTROL + WORKERS)
        if not self.becomes_healthy():
            raise OSError(f"The cluster has not started: {self.status()['problems']}")
        sh(f"{product} cluster env conf >env")
        self.token = sh(". ./env; echo -n $DELTAFORGE_TOKEN")

    def start(self, hosts: list[str]) -> None:
        connect(hosts, True)
        for host in hosts:
            sh(f"setsid {self.product} node conf/cluster.toml --dir {host}/d --logs logs/{host} --host {host} "
               f">>node-{host}.log 2>&1 </dev/null &", host)

    def status(self) -> Any:
        return json.loads(sh(f"{self.product} cluster status conf --json"))

    def becomes_healthy(self) -> bool:
        """Also waits for all replicas, since no promise covers a loss of disks before that."""
        def is_healthy() -> bool:
            status = self.status()
            return bool(status["healthy"]) and not status.get("blocks_short_of_replicas")
        return within(400, is_healthy, 3)

    def host_of(self, role: str, state: str) -> str:
        for _ in range(20):
            status = self.status()
            for process in status["processes"] + status.get("others", []):
                if (process["role"], process["state"]) == (role, state):
                    return str(process["host"])
        raise OSError(f"No {role} is {state}.")


def make_machines() -> None:
    with open("hosts", "w") as out:
        print("127.0.0.1 localhost", os.uname().nodename, file=out)
        out.writelines(f"{address(host)} {host}\n" for host in CONTROL + WORKERS)
    sh(f"""mount --bind hosts /etc/hosts; mount --mkdir -t tmpfs none /run/netns
        ip link add name br0 type bridge; ip addr add {CLIENTS_ADDRESS}/24 dev br0; ip link set br0 up""")
    for host in CONTROL + WORKERS:
        sh(f"""ip netns add {host}; ip link add name v{host} type veth peer name eth0 netns {host}
            ip link set v{host} up; ip -n {host} addr add {address(host)}/24 dev eth0
            ip -n {host} link set eth0 up; ip -n {host} link set lo up
            mkfs.ext4 -q -m 0 -i 65536 -J size=16 {host}.img 16G""")
        mount(host)


def start_s3() -> None:
    """Every machine finds MinIO at its own loopback address, and reaches it through its own link."""
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{S3_PORT}", AWS_ENDPOINT_URL_S3=f"http://127.0.0.1:{S3_PORT}",
        AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID=S3_KEY, AWS_SECRET_ACCESS_KEY=S3_SECRET,
        AWS_EC2_METADATA_DISABLED="true", MINIO_ROOT_USER=S3_KEY, MINIO_ROOT_PASSWORD=S3_SECRET,
        MINIO_UPDATE="off", MINIO_BROWSER="off", MINIO_CALLHOME_ENABLE="off")
    sh(f"""mkdir -p s3/test-bucket
        minio server --certs-dir certs --address :{S3_PORT} s3 >minio.log 2>&1 </dev/null &
        echo $! >minio.pid""")
    for host in CONTROL + WORKERS:
        sh(f"""echo 1 >/proc/sys/net/ipv4/conf/eth0/route_localnet
            nft 'add table ip s3; add chain ip s3 out {{ type nat hook output priority 0; }}
              add chain ip s3 post {{ type nat hook postrouting priority 0; }}
              add rule ip s3 out ip daddr 127.0.0.1 tcp dport {S3_PORT} dnat to {CLIENTS_ADDRESS}
              add rule ip s3 post ip saddr 127.0.0.0/8 oifname eth0 masquerade'""", host)
    sh(f"for _ in $(seq 120); do (: </dev/tcp/127.0.0.1/{S3_PORT}) && exit; sleep .5; done; exit 1")
