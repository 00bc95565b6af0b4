#!/usr/bin/env python3
"""A fragment with the status 200 and a Content-Range is compressed on its way, as by a proxy, and replaces the page. The controls are a plain fragment and a plain whole page."""
from common import *
import gzip,uuid
os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
OLD=b"<html>old</html>"; P=b"<html><body>"+b"kestrel falcon "*100+b"</body></html>"; N=len(P)
def rec(u,h,b):
    k=f"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n{h}\r\n".encode()+b
    return f"WARC/1.0\r\nWARC-Type: response\r\nWARC-Target-URI: http://e.com/{u}\r\nWARC-Date: 2027-01-05T00:00:00Z\r\nWARC-Record-ID: <urn:uuid:{uuid.uuid4()}>\r\nContent-Type: application/http;msgtype=response\r\nContent-Length: {len(k)}\r\n\r\n".encode()+k+b"\r\n\r\n"
def ch(b,n): return b"".join(b"%x\r\n%s\r\n"%(len(b[i:i+n]),b[i:i+n]) for i in range(0,len(b),n))+b"0\r\n\r\n"
T="Transfer-Encoding: chunked\r\n"
c={"part":(f"Content-Range: bytes 0-99/{N}\r\n",P[:100]),"whole":(f"Content-Range: bytes 0-99/{N}\r\n",P),
"partgz":(f"Content-Range: bytes 0-99/{N}\r\nContent-Encoding: gzip\r\n",gzip.compress(P[:100]))}
jar = build("Pages", """record Page(String url, String html) {}
  public void define(Pipeline p) { p.output("pages", p.input(Input.of("pages", Page.class, "url")), "url"); }""")
df("init", "store", "--pipeline", "Pages", "--jar", jar, "--partitions", "2")
open("a.warc","wb").write(b"".join(rec(u,"",OLD)+rec(u,*x) for u,x in c.items()))
if attempt("submit", "store", "a.warc").returncode == 2:
    verdict(False, "the archive is refused")
df("run", "store")
got = {r["url"][13:]: "old" if r["html"] == OLD.decode() else "whole" if r["html"] == P.decode() else "fragment" for r in rows("store", "pages")}
if (got["part"], got["whole"]) != ("old", "whole"):
    broken("the controls", got)
verdict(got["partgz"] == "fragment", f"the pages are {got}")
