#!/usr/bin/env python3
"""A gateway passes a batch on, and then answers by itself: with a 403 or a 302 after a 502, with a 499, or with a 200 and a page of HTML.
`submit` exits with 2, as for a refusal, though the batch is accepted. In the control the gateway only loses one answer."""
from common import *
import http.server,threading,http.client,time
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
df("init","s","--pipeline","webindex","--partitions","2")
import socket
with socket.socket() as free:
    free.bind(("127.0.0.1",0)); PORT=free.getsockname()[1]
sv=subprocess.Popen([SCRIPT,"serve","s","--port",str(PORT),"--every","off"],stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL); atexit.register(sv.kill)
plan=[];seen=[]
class H(http.server.BaseHTTPRequestHandler):
    protocol_version="HTTP/1.1"
    def log_message(*a): pass
    def go(s):
        b=b""
        if s.headers.get("Transfer-Encoding"):
            while n:=int(s.rfile.readline(),16): b+=s.rfile.read(n); s.rfile.readline()
            s.rfile.readline()
        else: b=s.rfile.read(int(s.headers.get("Content-Length",0)))
        c=http.client.HTTPConnection("127.0.0.1",PORT); c.request(s.command,s.path,b,{k:v for k,v in s.headers.items() if k.lower() not in("transfer-encoding","content-length","expect")}); r=c.getresponse(); st,body=r.status,r.read()
        if "/batches/" in s.path and plan: st,body=plan.pop(0); seen.append(st)
        s.send_response(st); s.send_header("Content-Length",str(len(body))); s.end_headers(); s.wfile.write(body)
    do_GET=do_PUT=do_POST=go
gateway=http.server.ThreadingHTTPServer(("127.0.0.1",0),H)
threading.Thread(target=gateway.serve_forever,daemon=True).start()
for _ in range(300):
    try:
        socket.create_connection(("127.0.0.1",PORT)).close(); break
    except OSError: time.sleep(0.2)
def submit(id, statuses):
    plan[:] = [(status, b"<html>") for status in statuses]
    code = attempt("submit", f"http://127.0.0.1:{gateway.server_port}", write("a.jsonl", [dict(url="http://a.com/", html=id)]), "--id", id, timeout=120).returncode
    return code, id in df("batches", "s")
if submit("control", [502]) != (0, True):
    broken("the control")
trials = {statuses: submit(f"trial-{statuses[-1]}", statuses) for statuses in ((502, 403), (502, 302), (499,), (200,))}
verdict((2, True) in trials.values(), f"exit codes, and whether the batch is accepted: {trials}")
