#!/usr/bin/env python3
"""A WARC is refused for a stale revisit: "Send those pages first". The crawler does so, and repeats the batch under its id. It is sound now, but each try gets a 503
until it names a number that only that 503's text has. Two callers never send it: (1) the command, behind a gateway that puts its own page in the place of a 503's
body (nginx's proxy_intercept_errors); (2) a Java client with one URL and a retry timeout of zero, whose program repeats the call. The control goes straight to the server."""
from common import *
import base64, hashlib, http.client, http.server, socket, threading

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
JAR = build("Pages", 'record Page(String url, String html) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("crawl", Page.class, "url")), "url"); }')
URL, A, B = "http://a.example/p", "<p>closed for repairs</p>", "<p>open</p>"
OTHER = {"url": "http://a.example/other", "html": "other"}


def warc(page, day, refers_to=None, name="crawl.warc", padding=0):
    def record(url, page):
        block = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + ("" if refers_to else page)
        kind = f"revisit\r\nWARC-Profile: http://netpreserve.org/warc/1.1/revisits/identical-payload-digest\r\nWARC-Refers-To-Date: 2027-01-0{refers_to}T00:00:00Z" if refers_to else "response"
        digest = base64.b32encode(hashlib.sha1(page.encode()).digest()).decode()
        return (f"WARC/1.1\r\nWARC-Type: {kind}\r\nWARC-Date: 2027-01-0{day}T00:00:00Z\r\nWARC-Target-URI: {url}\r\n"
                f"WARC-Payload-Digest: sha1:{digest}\r\nContent-Length: {len(block)}\r\n\r\n{block}\r\n\r\n")
    with open(name, "w", newline="") as out:
        out.write(record(URL, page) + "".join(record(f"{URL}{i}", os.urandom(20).hex()) for i in range(padding)))
    return name


def serve(store):
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        port = free.getsockname()[1]
    server = subprocess.Popen([SCRIPT, "serve", store, "--port", str(port), "--every", "off"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(server.kill)
    url = f"http://127.0.0.1:{port}"
    df("status", url)
    return server, url


def gateway(url):
    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            server = http.client.HTTPConnection(url[len("http://"):])
            server.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), dict(self.headers))
            answer = server.getresponse()
            body, headers = answer.read(), [it for it in answer.getheaders() if it[0].lower() not in ("content-length", "transfer-encoding")]
            if answer.status == 503:
                body, headers = b"<html>Service unavailable</html>", [("Content-Type", "text/html")]
            self.send_response(answer.status)
            for header in headers + [("Content-Length", str(len(body)))]:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body)
        do_PUT = do_POST = do_GET
        log_message = lambda *any: None
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{proxy.server_port}"


open("Send.java", "w").write("""import dev.deltaforge.client.*; import java.util.*;
public class Send { public static void main(String[] a) throws Exception {
  Client client = new Client(List.of(java.net.URI.create(a[0])), null, java.time.Duration.ZERO);
  for (int i = 0; i < 10; i++, Thread.sleep(200))
    try { client.submit(new NewBatch("crawl", "recrawl", dev.deltaforge.protocol.Submission.Kind.CHANGES), List.of(java.nio.file.Path.of(a[1]))); System.exit(0); }
    catch (RuntimeException e) { System.err.println(e.getMessage()); }
  System.exit(1); } }""")
LIB = ":".join(f"{os.path.dirname(SCRIPT)}/{lib}/core/*" for lib in ("lib", "dist/target/deltaforge/lib"))
subprocess.run(["javac", "-cp", LIB, "Send.java"]).returncode and broken("javac")
WAYS = {"straight": lambda url: attempt("submit", url, "recrawl.warc", "--id", "recrawl"),
        "Java client without retries": lambda url: subprocess.run(["java", "-cp", LIB + ":.", "Send", url, "recrawl.warc"], capture_output=True, text=True),
        "gateway": lambda url: attempt("submit", gateway(url), "recrawl.warc", "--id", "recrawl")}


def failure(way):
    store = os.path.join(tempfile.mkdtemp(dir=WORK), "store")
    df("init", store, "--pipeline", "Pages", "--jar", JAR, "--partitions", "2")
    server, url = serve(store)
    df("submit", url, warc(A, 1)), df("submit", url, warc(B, 2))
    attempt("submit", url, warc(A, 3, refers_to=1, name="recrawl.warc"), "--id", "recrawl").returncode == 2 or broken("the revisit was not refused")
    df("submit", url, warc(A, 1))
    done = WAYS[way](url)
    server.kill()
    return done.returncode and done.stderr.strip().splitlines()[-1]


failure("straight") and broken("the control")
failures = {way: why for way in list(WAYS)[1:] if (why := failure(way))}
verdict(failures, failures or "the repeat was accepted in each way")
