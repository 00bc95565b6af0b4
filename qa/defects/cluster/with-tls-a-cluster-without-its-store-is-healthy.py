#!/usr/bin/env python3
"""The launcher's cluster has its store on S3, and the bucket's server is gone, so no batch can be accepted. With TLS
on the API, `cluster status` calls the cluster healthy. The control is the same cluster without TLS. Needs MinIO."""
import json
import os
import ssl
import subprocess
from common import WORK, broken, df, until, verdict
from platforms_lib import SMALL, call, start_minio

os.environ["DELTAFORGE_TLS_PASSWORD"] = "test-password"
STORE = ["-alias", "s", "-keystore", "server.p12", "-storepass", "test-password"]
for command in (
    ["-genkeypair", "-keyalg", "RSA", "-dname", "CN=test", "-ext", "san=ip:127.0.0.1,ip:127.0.1.1"],
    ["-exportcert", "-rfc", "-file", "server.pem"],
):
    subprocess.run(["keytool", *command, *STORE], capture_output=True, check=True)
TRUST = ssl.create_default_context(cafile="server.pem")


def stays_healthy(folder, *options):
    minio = start_minio()
    df(
        "cluster",
        "up",
        folder,
        "--store",
        f"s3://bucket/{folder}",
        "--workers",
        "1",
        "--partitions",
        "2",
        "--wait",
        "150",
        "--jvm",
        f"server=-Xmx600m {SMALL}",
        "--set",
        "spark.executor.memory=600m",
        *options,
    )

    def status():
        return json.loads(df("cluster", "status", folder, "--json"))

    servers = status()["servers"]

    def answers():
        return [call("GET", f"{it}/v1/status", timeout=10, context=TRUST)[0] for it in servers]

    until(lambda: set(answers()) == {200}, 30) or broken("the servers do not answer")
    minio.kill(), minio.wait()
    until(lambda: 200 not in answers(), 30) or broken("the servers answer without their store")
    healthy = not until(lambda: not status()["healthy"], 40)
    print(folder, "answers", answers(), "and has the problems", [it[:60] for it in status()["problems"]])
    df("cluster", "down", folder)
    return healthy


stays_healthy("control") and broken("the control stays healthy too")
healthy = stays_healthy("tls", f"--serve-option=--tls-keystore={WORK}/server.p12")
verdict(healthy, f"40 s after every server has lost the store, `cluster status --json` says healthy={healthy}")
