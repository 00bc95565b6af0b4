"""What these scripts share: another Java, a plain HDFS, MinIO, the test kit, and Kubernetes.

Kubernetes is a real control plane with a stand-in for the kubelet. Each pod has a network namespace and an address
of its own, process id 1, the user 65534, a read-only root with the image's layout, its volumes, a mounted token, and
restarts. The log of a pod is FOLDER/NAME.log."""
import glob
from common import ROOT, SCRIPT, WORK, broken, until
import base64
import datetime
import json
import os
import re
import shlex
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request

S3 = {
    "AWS_ACCESS_KEY_ID": "test-key",
    "AWS_SECRET_ACCESS_KEY": "test-secret",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}
SMALL = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:-UsePerfData"
os.environ.update(DELTAFORGE_JAVA_OPTS=f"-Xmx512m {SMALL}", XDG_STATE_HOME=f"{WORK}/state")
HOME = next(it for it in (os.path.dirname(SCRIPT), f"{ROOT}/dist/target/deltaforge") if os.path.isdir(f"{it}/lib"))
TOKEN = "test-token-0123456789abcdef012345"
PODS = "/api/v1/namespaces/team/pods"


def sh(command):
    subprocess.run(["bash", "-ec", command], check=True)


def call(method, url, body=None, token=None, timeout=60, context=None, headers={}):
    request = urllib.request.Request(
        url, body and body.encode(), {"Authorization": f"Bearer {token}"} if token else headers, method=method
    )
    try:
        return 200, urllib.request.urlopen(request, timeout=timeout, context=context).read().decode()
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()
    except OSError as e:
        return 0, str(e)


def other_java():
    """Returns the environment for a newer feature version of Java than the default: DELTAFORGE_OTHER_JAVA, or one under /usr/lib/jvm."""  # noqa: E501

    def feature(java):
        return int(
            re.search(r'version "(\d+)', subprocess.run([java, "-version"], capture_output=True, text=True).stderr)[1]
        )

    own = feature(os.environ["JAVA_HOME"] + "/bin/java" if os.environ.get("JAVA_HOME") else "java")
    for home in [os.environ.get("DELTAFORGE_OTHER_JAVA"), *glob.glob("/usr/lib/jvm/*")]:
        if home and os.path.exists(f"{home}/bin/java") and feature(f"{home}/bin/java") > own:
            return dict(os.environ, JAVA_HOME=home)
    broken("needs a newer Java. Name its home in DELTAFORGE_OTHER_JAVA")


def start_minio():
    """Starts MinIO with the bucket `bucket`, and points this process's commands at it."""
    os.makedirs("minio/bucket", exist_ok=True)
    os.environ.update(S3, AWS_ENDPOINT_URL="http://127.0.0.1:19000")
    server = subprocess.Popen(
        ["minio", "server", "--certs-dir", "certs", "--address", "127.0.0.1:19000", "minio"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env=dict(
            os.environ,
            MINIO_ROOT_USER="test-key",
            MINIO_ROOT_PASSWORD="test-secret",
            MINIO_UPDATE="off",
            MINIO_BROWSER="off",
            MINIO_CALLHOME_ENABLE="off",
            GOMAXPROCS="2",
        ),
    )
    until(lambda: call("GET", "http://127.0.0.1:19000/minio/health/cluster")[0] == 200, 60) or broken(
        "MinIO did not start"
    )
    return server


def start_hdfs():
    """Starts a team's own HDFS at hdfs://127.0.0.1:8020, with one DataNode and HDFS's default permissions. Returns a function for WebHDFS calls as its superuser."""  # noqa: E501
    settings = {
        "fs.defaultFS": "hdfs://127.0.0.1:8020",
        "hadoop.tmp.dir": f"{WORK}/hdfs",
        "dfs.replication": 1,
        "dfs.blocksize": "8m",
        "dfs.datanode.synconclose": "true",
        "dfs.namenode.http-address": "127.0.0.1:9870",
        "dfs.datanode.address": "127.0.0.1:9866",
        "dfs.datanode.http.address": "127.0.0.1:9864",
        "dfs.datanode.ipc.address": "127.0.0.1:9867",
        "dfs.datanode.hostname": "127.0.0.1",
    }
    for name in ("hdfs", "datanode", "static"):
        os.makedirs(f"hadoop/webapps/{name}")
    for name in ("core-site", "hdfs-site"):
        with open(f"hadoop/{name}.xml", "w") as out:
            out.write(
                "<configuration>"
                + "".join(f"<property><name>{k}</name><value>{v}</value></property>" for k, v in settings.items())
                + "</configuration>"
            )
    with open("hadoop/log4j.properties", "w") as out:
        out.write(
            "log4j.rootLogger=WARN,c\nlog4j.appender.c=org.apache.log4j.ConsoleAppender\nlog4j.appender.c.layout=org.apache.log4j.SimpleLayout\n"  # noqa: E501
        )
    os.environ["HADOOP_CONF_DIR"] = f"{WORK}/hadoop"
    java = [
        "java",
        "-Xmx300m",
        *SMALL.split(),
        "--add-opens=java.base/java.lang=ALL-UNNAMED",
        "-cp",
        f"{WORK}/hadoop:{HOME}/lib/hdfs/*",
    ]
    with open("hdfs.log", "w") as log:
        subprocess.run(
            [*java, "org.apache.hadoop.hdfs.server.namenode.NameNode", "-format", "-force"], stdout=log, stderr=log
        )
        for main in ("namenode.NameNode", "datanode.DataNode"):
            subprocess.Popen([*java, f"org.apache.hadoop.hdfs.server.{main}"], stdout=log, stderr=log)
    until(
        lambda: re.search(
            r'"NumLiveDataNodes" ?: ?1',
            call("GET", "http://127.0.0.1:9870/jmx?qry=Hadoop:service=NameNode,name=FSNamesystemState")[1],
        ),
        90,
    ) or broken("HDFS did not start")
    return lambda method, request: call(method, f"http://127.0.0.1:9870/webhdfs/v1{request}&user.name=root")


def with_test_kit(body):
    """Compiles and runs `public class Main { BODY }` with the test kit, and returns what it prints as NAME=TEXT."""
    kit = glob.glob(f"{HOME}/maven/**/deltaforge-testkit-*[0-9].jar", recursive=True) + glob.glob(
        f"{ROOT}/testkit/target/deltaforge-testkit-*[0-9].jar"
    )
    kit or broken("no jar of the test kit")
    path = f"kit:{kit[0]}:{HOME}/lib/core/*"
    with open("Main.java", "w") as out:
        out.write(
            "".join(
                f"import dev.deltaforge.{it}.*; " for it in ("api", "api.input", "api.reduce", "api.costly", "testkit")
            )
            + """import java.util.*;
          public class Main {
            static void show(String name, Runnable test) {
              try { test.run(); System.out.println(name + "=passed"); } catch (Throwable e) { System.out.println(name + "=" + e.toString().lines().findFirst().get()); }
            }
          """  # noqa: E501
            + body
            + "}"
        )
    subprocess.run(["javac", "-cp", path, "-d", "kit", "Main.java"]).returncode and broken("the test does not compile")
    done = subprocess.run(
        ["java", "-Xmx512m", *SMALL.split(), f"-Djava.io.tmpdir={WORK}", "-cp", path, "Main"],
        capture_output=True,
        text=True,
        timeout=170,
    )
    done.returncode and broken(done.stderr)
    return dict(line.split("=", 1) for line in done.stdout.splitlines() if "=" in line)


class Kubernetes:
    def __init__(self, repo, folder, six=False, cores=6):
        self.repo, self.folder, self.six, self.pods = repo, os.path.abspath(folder), six, {}
        self.seconds_to_start, self.first_seen = 0, {}  # How long a pod is Pending, as for its sandbox and its image.
        self.java = os.path.dirname(os.path.dirname(os.path.realpath(shutil.which("java"))))
        os.makedirs(f"{self.folder}/minio/bucket")
        self.host = self.address(1)
        self.url = f"https://{self.named(self.host)}"
        self.s3 = f"http://{self.named(self.host)}:9000"
        sh(
            f"ip link add pods type bridge; ip addr add {self.with_mask(self.host)} dev pods; ip link set pods address"
            " 02:00:00:00:00:01 up"
        )
        f = self.folder
        sh(f"openssl genrsa -out {f}/key 2048 2>/dev/null; echo test-admin,admin,admin,system:masters > {f}/tokens")
        with open(f"{f}/admin", "w") as out:
            json.dump(
                {
                    "apiVersion": "v1",
                    "kind": "Config",
                    "current-context": "t",
                    "users": [{"name": "t", "user": {"token": "test-admin"}}],
                    "clusters": [
                        {"name": "t", "cluster": {"server": self.url, "certificate-authority": f"{f}/apiserver.crt"}}
                    ],
                    "contexts": [{"name": "t", "context": {"cluster": "t", "user": "t", "namespace": "team"}}],
                },
                out,
            )
        os.chmod(f"{f}/admin", 0o600)
        self.daemon(
            "minio",
            "server",
            "--certs-dir",
            f"{f}/certs",
            "--address",
            f"{self.named(self.host)}:9000",
            f"{f}/minio",
            MINIO_ROOT_USER="test-key",
            MINIO_ROOT_PASSWORD="test-secret",
            MINIO_UPDATE="off",
            MINIO_BROWSER="off",
            MINIO_CALLHOME_ENABLE="off",
        )
        self.daemon(
            "etcd",
            f"--data-dir={f}/etcd",
            "--listen-client-urls=http://127.0.0.1:2379",
            "--advertise-client-urls=http://127.0.0.1:2379",
        )
        self.start_api()
        self.daemon("kube-scheduler", f"--kubeconfig={f}/admin", "--secure-port=0", "--leader-elect=false")
        self.daemon(
            "kube-controller-manager",
            f"--kubeconfig={f}/admin",
            "--secure-port=0",
            "--leader-elect=false",
            "--controllers=garbagecollector,serviceaccount,deployment,replicaset,resourcequota",
        )
        self.api(
            "POST",
            "/api/v1/namespaces",
            {"metadata": {"name": "team", "labels": {"pod-security.kubernetes.io/enforce": "restricted"}}},
        )
        self.api(
            "POST",
            "/api/v1/nodes",
            {
                "metadata": {"name": "only", "labels": {"kubernetes.io/hostname": "only"}},
                "status": {
                    "capacity": {"cpu": cores, "memory": "64Gi", "pods": 100},
                    "conditions": [{"type": "Ready", "status": "True"}],
                },
            },
        )
        self.api("PATCH", "/api/v1/nodes/only", {"spec": {"taints": None}})
        os.environ.update(S3, AWS_ENDPOINT_URL=self.s3, DELTAFORGE_TOKEN=TOKEN)
        threading.Thread(target=self.loop, daemon=True).start()

    def start_api(self):
        f = self.folder
        self.api_server = self.daemon(
            "kube-apiserver",
            "--etcd-servers=http://127.0.0.1:2379",
            f"--bind-address={self.host}",
            f"--advertise-address={self.host}",
            "--endpoint-reconciler-type=none",
            "--secure-port=443",
            f"--cert-dir={f}",
            f"--token-auth-file={f}/tokens",
            "--authorization-mode=RBAC",
            "--service-account-issuer=test",
            f"--service-account-key-file={f}/key",
            f"--service-account-signing-key-file={f}/key",
            "--service-cluster-ip-range=" + ("fd96::/112" if self.six else "10.96.0.0/24"),
            "--feature-gates=WatchList=false",
        )
        for _ in range(240):
            if self.run("kubectl", "get", "--raw=/readyz").returncode == 0:
                return
            time.sleep(0.5)
        raise RuntimeError("the API server did not start")

    def address(self, n):
        return f"fd99::{n}" if self.six else f"10.99.0.{n}"

    def named(self, address):
        return f"[{address}]" if self.six else address

    def with_mask(self, address):
        return address + ("/64 nodad" if self.six else "/24")

    def daemon(self, program, *arguments, **variables):
        with open(f"{self.folder}/{program}.out", "a") as log:
            return subprocess.Popen(
                [shutil.which(program), *arguments],
                env=dict(variables, HOME=self.folder, GOMAXPROCS="2"),
                stdout=log,
                stderr=log,
            )

    def run(self, program, *arguments):
        """Runs kubectl or helm as the admin."""
        return subprocess.run(
            [shutil.which(program), *arguments, f"--kubeconfig={self.folder}/admin"],
            env={"HOME": self.folder},
            capture_output=True,
            text=True,
        )

    def api(self, method, path, body=None):
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(
            self.url + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": "Bearer test-admin", "Content-Type": kind},
            method=method,
        )
        return json.load(
            urllib.request.urlopen(
                request, timeout=10, context=ssl.create_default_context(cafile=f"{self.folder}/apiserver.crt")
            )
        )

    def install(self, *values):
        """Makes the secrets, and installs the chart for s3://bucket/index, as docs/operations/kubernetes.md does."""
        for name, data in (
            ("tokens", {"DELTAFORGE_ADMIN_TOKEN": TOKEN}),
            ("bucket", dict(S3, AWS_ENDPOINT_URL="http://minio:9000")),
        ):
            self.api("POST", "/api/v1/namespaces/team/secrets", {"metadata": {"name": name}, "stringData": data})
        done = self.run(
            "helm",
            "install",
            "index",
            f"{self.repo}/dist/chart",
            "--set=store=s3://bucket/index,image=deltaforge:test,tokensSecret=tokens",
            "--set=secrets={bucket},spark.executorMemory=600m,servers.every=off",
            *(f"--set={it}" for it in values),
        )
        done.returncode and broken(done.stderr)
        until(self.servers, 90) or broken("no server became ready")

    def servers(self):
        return [
            f"http://{self.named(own['address'])}:8080"
            for name, own in list(self.pods.items())
            if name.startswith("index-") and own.get("ready") == "True" and not own.get("told")
        ]

    def signal(self, name, number):
        """Signals a pod's process 1."""
        process = self.pods[name]["process"]
        if process.poll() is None:
            for child in subprocess.run(
                ["ps", "-o", "pid=", "--ppid", str(process.pid)], capture_output=True, text=True
            ).stdout.split():
                os.kill(int(child), number)

    def lose_machine_of(self, name):
        """The pod's machine loses power: the pod falls silent, and no kubelet reports on it or confirms its deletion."""  # noqa: E501
        own = self.pods[name]
        own["lost"] = True
        sh(f"ip link set {own['link']} down")
        own["process"].kill()
        # This much the node controller does.
        self.api("PATCH", f"{PODS}/{name}/status", {"status": {"conditions": [{"type": "Ready", "status": "False"}]}})

    def loop(self):
        for _ in range(20000):
            try:
                listed = {pod["metadata"]["name"]: pod for pod in self.api("GET", PODS)["items"]}
                for name, own in self.pods.items():
                    if name not in listed and not own.get("gone"):
                        own["gone"] = True
                        own["process"].kill()
                        own["network"].kill()
                        shutil.rmtree(f"{self.folder}/{name}/volumes", ignore_errors=True)
                for name, pod in listed.items():
                    if "nodeName" in pod["spec"]:
                        self.tend(name, pod)
            except OSError as e:
                os.path.exists(f"{self.folder}/apiserver.crt") and print("kubelet:", e, file=sys.stderr, flush=True)
            time.sleep(0.5)

    def tend(self, name, pod):
        own, container, deadline = (
            self.pods.get(name),
            pod["spec"]["containers"][0],
            pod["metadata"].get("deletionTimestamp"),
        )
        report = lambda **status: self.api("PATCH", f"{PODS}/{name}/status", {"status": status})  # noqa: E731

        def ended(code):
            return report(
                phase="Failed" if code else "Succeeded",
                containerStatuses=[
                    {
                        "name": container["name"],
                        "image": "i",
                        "imageID": "i",
                        "ready": False,
                        "restartCount": 0,
                        "state": {"terminated": {"exitCode": code if code >= 0 else 128 - code}},
                    }
                ],
            )

        if own and own.get("lost"):
            return
        if deadline:
            if (
                not own
                or own["process"].poll() is not None
                or datetime.datetime.now(datetime.timezone.utc).strftime("%FT%TZ") > deadline
            ):
                ended(143)
                self.api("DELETE", f"{PODS}/{name}?gracePeriodSeconds=0")
            elif not own.get("told"):
                own["told"] = True
                self.signal(name, signal.SIGTERM)
        elif not own:
            if time.time() < self.first_seen.setdefault(name, time.time()) + self.seconds_to_start:
                return
            own = self.pods[name] = self.prepare(name, pod)
            report(
                phase="Running",
                podIP=own["address"],
                podIPs=[{"ip": own["address"]}],
                startTime=pod["metadata"]["creationTimestamp"],
            )
        elif pod["status"]["phase"] == "Running":
            code = own["process"].poll()
            if code is not None and pod["spec"]["restartPolicy"] == "Always":
                own["process"] = own["start"]()
            elif code is not None:
                ended(code)
            else:
                ready = str(self.is_ready(container, own["address"]))
                if ready != own.get("ready"):
                    report(conditions=[{"type": "Ready", "status": ready}])
                    own["ready"] = ready

    def is_ready(self, container, address):
        try:
            return "readinessProbe" not in container or bool(
                urllib.request.urlopen(
                    f"http://{self.named(address)}:{container['ports'][0]['containerPort']}/healthz", timeout=2
                )
            )
        except OSError:
            return False

    def prepare(self, name, pod):
        n, container = len(self.pods) + 2, pod["spec"]["containers"][0]
        address, root, volumes = self.address(n), f"{self.folder}/{name}/root", f"{self.folder}/{name}/volumes"
        network = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 7200"], stdout=subprocess.PIPE)
        network.stdout.readline()
        sh(
            f"""ip link add v{n} type veth peer name eth0 netns {network.pid}; ip link set v{n} master pods up
               nsenter -t {network.pid} -n sh -ec 'ip link set lo up; ip addr add {self.with_mask(address)} dev eth0; ip link set eth0 up'
               mkdir -p {root}/etc {root}/proc {root}/opt/deltaforge/resources; cd {root}; for f in bin lib lib64 sbin; do ln -s usr/$f $f; done
               echo nobody:x:65534:65534::/nonexistent:/bin/false > etc/passwd
               printf '127.0.0.1 localhost\\n{address} {name[:63]}\\n{self.host} minio kubernetes.default.svc\\n' > etc/hosts
               cp {self.repo}/dist/image/src/main/resources/entrypoint opt/deltaforge/resources; cp {self.repo}/dist/target/deltaforge/deltaforge opt/deltaforge"""  # noqa: E501
        )
        lib = f"{self.repo}/dist/target/deltaforge/lib"
        mounts = [
            (path, path, "ro") for path in ("/usr", "/etc/java-17-openjdk", "/etc/ssl/certs") if os.path.exists(path)
        ] + [("/dev", "/dev", "rw")]
        mounts += [
            (f"{lib}/{it}", f"/opt/deltaforge/lib/{it}", "ro")
            for it in os.listdir(lib)
            if re.fullmatch("core|jobs|spark|kubernetes|opt-.*", it)
        ]
        for volume in pod["spec"]["volumes"]:
            files = {}
            if "configMap" in volume:
                files = self.api("GET", f"/api/v1/namespaces/team/configmaps/{volume['configMap']['name']}")["data"]
            elif "projected" in volume:
                token = self.api(
                    "POST", f"/api/v1/namespaces/team/serviceaccounts/{pod['spec']['serviceAccountName']}/token", {}
                )["status"]["token"]
                files = {"token": token, "namespace": "team", "ca.crt": open(f"{self.folder}/apiserver.crt").read()}
            os.makedirs(f"{volumes}/{volume['name']}")
            os.chmod(f"{volumes}/{volume['name']}", 0o777)
            for file, text in files.items():
                with open(f"{volumes}/{volume['name']}/{file}", "w") as out:
                    out.write(text)
            mounts += [
                (f"{volumes}/{it['name']}", it["mountPath"], "ro" if files else "rw")
                for it in container["volumeMounts"]
                if it["name"] == volume["name"]
            ]
        variables = {
            "PATH": "/usr/sbin:/usr/bin",
            "JAVA_HOME": self.java,
            "HOME": "/nonexistent",
            "HOSTNAME": name[:63],
            "KUBERNETES_SERVICE_HOST": self.host,
            "KUBERNETES_SERVICE_PORT": "443",
            "JAVA_TOOL_OPTIONS": "-XX:ActiveProcessorCount=2 -XX:MaxRAM=1500m -XX:TieredStopAtLevel=1",
        }

        def expand(text):
            return re.sub(r"\$\((\w+)\)", lambda it: variables.get(it[1], it[0]), text)

        for source in container.get("envFrom", []):
            data = self.api("GET", f"/api/v1/namespaces/team/secrets/{source['secretRef']['name']}")["data"]
            variables.update({key: base64.b64decode(value).decode() for key, value in data.items()})
        for it in container["env"]:
            fields = {"status.podIP": address, "metadata.name": name}
            variables[it["name"]] = (
                fields[it["valueFrom"]["fieldRef"]["fieldPath"]] if "valueFrom" in it else expand(it.get("value", ""))
            )
        script = f"hostname {name[:63]}; mount --bind {root} {root}; mount -t proc proc {root}/proc\n"
        script += "".join(
            f"mount --mkdir --bind -o {mode} {source} {root}{target}\n" for source, target, mode in mounts
        )
        script += (
            f"mount -o remount,bind,ro {root}\nexec chroot --userspec=65534:65534 {root} env -C /tmp bash"
            " /opt/deltaforge/resources/entrypoint "
        )
        script += shlex.join(map(expand, container["args"]))

        def start():
            with open(f"{self.folder}/{name}.log", "a") as log:
                return subprocess.Popen(
                    [
                        "nsenter",
                        "-t",
                        str(network.pid),
                        "-n",
                        "unshare",
                        "--mount",
                        "--uts",
                        "--pid",
                        "--fork",
                        "--kill-child",
                        "bash",
                        "-ec",
                        script,
                    ],
                    env=variables,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )

        return {"address": address, "link": f"v{n}", "network": network, "start": start, "process": start()}
