"""A cluster with the default settings, whose servers can be cut off from its workers and executors."""
import atexit
import json
import os
import re
import subprocess
import time
import uuid

from common import broken, until
from network_lib import call, daemons, nft

LIMIT, PATIENCE = 60, 240


def publish(name, server):
    """Returns how long a batch took to be published, or None."""
    began = time.time()
    line = json.dumps(dict(url=f"http://site.com/{name}", html="text"))
    if not until(lambda: call(server, "PUT", f"/v1/inputs/crawl/batches/{name}", line, 10)[0] == 200, 60):
        broken("no batch is accepted")

    def done():
        status, text = call(server, "GET", "/v1/status", timeout=5)
        return status == 200 and json.loads(text)["input_version"] == json.loads(text)["accepted"]

    return round(time.time() - began) if until(done, PATIENCE) else None


def servers(addresses):
    """Returns the address of each server's API by its process id. The leader comes first."""
    listening = subprocess.run(["ss", "-Htlnp"], capture_output=True, text=True).stdout
    found = sorted((d for d in daemons().values() if d["role"] == "server"), key=lambda d: d["state"] != "leader")
    return {d["pid"]: address for d in found for address in addresses
            if re.search(rf":{address.split(':')[1]} .*pid={d['pid']},", listening)}


def task_ports():
    commands = subprocess.run(["ps", "-eww", "-o", "args"], capture_output=True, text=True).stdout
    return re.findall(r"--task-port (\d+)", commands) or broken("no worker has a port")


class Cut:
    """Drops what a server sends to the workers' ports, and all on the ports of its Spark driver."""

    def __init__(self, pid, address):
        if not os.path.ismount("cgroups"):
            if subprocess.run(["mount", "--mkdir", "-t", "cgroup", "-o", "net_cls", "none", "cgroups"]).returncode:
                broken("no net_cls")
            atexit.register(subprocess.call, ["umount", os.path.abspath("cgroups")])
        self.name = f"cut_{uuid.uuid4().hex[:8]}"
        self.cgroup = os.path.abspath(f"cgroups/{self.name}")
        os.mkdir(self.cgroup)
        atexit.register(self._dissolve)
        self._write("net_cls.classid", pid)
        self._write("cgroup.procs", pid)
        api = int(address.split(":")[1])
        driver = f"{api + 1}-{api + 3}"
        nft(f"""table inet {self.name} {{
                  chain o {{
                    type filter hook output priority 0
                    meta cgroup {pid} tcp dport {{ {", ".join(task_ports())} }} counter drop
                    tcp dport {driver} drop
                    tcp sport {driver} drop
                  }}
                }}""")

    def heal(self):
        """Returns how many packets to the workers were dropped."""
        rules = subprocess.run(["nft", "list", "table", "inet", self.name], capture_output=True, text=True).stdout
        nft(f"delete table inet {self.name}")
        return int(re.search(r"packets (\d+)", rules)[1])

    def _write(self, name, number):
        with open(f"{self.cgroup}/{name}", "w") as out:
            out.write(str(number))

    def _dissolve(self):
        with open(f"{self.cgroup}/cgroup.procs") as members:
            for pid in members.read().split():
                self._write("../cgroup.procs", pid)
        os.rmdir(self.cgroup)
