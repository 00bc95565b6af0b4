#!/usr/bin/env python3
"""A server restarts behind a TCP forwarder (Docker's published port, an SSH tunnel, a layer-4 balancer), which accepts and then closes."""
from common import *
import socket, threading, time

def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]

def forwarder(to):
    listener = socket.create_server(("127.0.0.1", 0))
    def copy(a, b):
        try:
            while data := a.recv(65536): b.sendall(data)
            b.shutdown(socket.SHUT_WR)
        except OSError:
            pass
    def serve():
        for _ in range(10000):
            near, _ = listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", to))
            except OSError:
                near.shutdown(socket.SHUT_WR)
                threading.Timer(.5, near.close).start()
                continue
            for pair in ((near, far), (far, near)):
                threading.Thread(target=copy, args=pair, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    return listener.getsockname()[1]

if subprocess.run("keytool -genkeypair -keyalg EC -keystore s.p12 -storepass secret1 -dname CN=localhost -ext san=ip:127.0.0.1".split(), capture_output=True).returncode:
    broken("keytool")
os.environ["DELTAFORGE_TLS_PASSWORD"] = "secret1"
os.environ["DELTAFORGE_JAVA_OPTS"] = f"-Xmx1g -Djavax.net.ssl.trustStore={WORK}/s.p12 -Djavax.net.ssl.trustStorePassword=secret1"
df("init", "store", "--pipeline", "webindex", "--partitions", "2")
write("a.jsonl", [dict(url="http://example.com/", html="hello")])

def trial(scheme, down):
    port = free_port()
    began = time.time()
    client = subprocess.Popen([SCRIPT, "submit", f"{scheme}://127.0.0.1:{forwarder(port)}", "a.jsonl"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        client.wait(down)
    except subprocess.TimeoutExpired:
        pass
    server = subprocess.Popen([SCRIPT, "serve", "store", "--port", str(port), "--every", "off", *(["--tls-keystore", "s.p12"] if scheme == "https" else [])], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        said = client.communicate(timeout=150)[0]
    finally:
        for process in (client, server):
            process.kill(); process.wait()
    return client.returncode, f"{scheme}, server down for {down} s: exit {client.returncode} after {time.time() - began:.0f} s: {' '.join(said.split())}"

code, text = trial("http", 25)
print("control:", text)
if code: broken("the control")
code, text = trial("https", 25)
verdict(code != 0, text)
