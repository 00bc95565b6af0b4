#!/usr/bin/env python3
"""Sound uploads that are within the limits of docs/guides/batches.md exhaust a heap of 512 MB, and get 500: lines of under an eighth of the heap beside
a Parquet file whose pages take under two fifths, though each passes alone; and one line of 28 MB with a list of doubles, which grows when it is encoded."""
from common import *
import gzip, re, socket, struct, threading, time, urllib.error, urllib.request
from heap_lib import I64, ID, TAGS, exhausted, page, put, run, serve, sized, thrift
def big(path,n,size,pages=3):
    """n rows to a page, each with one tag"""
    ids=b"".join(sized(b"%d"%i) for i in range(n*pages)); body=b"PAR1"+page(n*pages,ids); at=len(body)
    d=sized(run(n,0))+sized(run(n,1))+sized(b"x"*size)*n; z=gzip.compress(d,1)
    body+=(thrift({1:0,2:len(d),3:len(z),5:{1:n,2:0,3:3,4:3}})[1]+z)*pages
    ch=lambda nm,at,c:{2:I64(at),3:{1:6,2:[0],3:[nm],4:c,5:I64(n*pages),6:I64(9),7:I64(9),9:I64(at)}}
    f=thrift({1:1,2:[{4:"p",5:2},ID,TAGS],3:I64(n*pages),4:[{1:[ch("id",4,0),ch("tags",at,2)],2:I64(9),3:I64(n*pages)}]})[1]
    open(path,"wb").write(body+f+struct.pack("<i",len(f))+b"PAR1"); return path
def line(path,size):
    open(path,"wb").write(gzip.compress(b'{"id":"a","tags":["'+b"x"*size+b'"]}\n',1)); return path

def trial(store, name, paths):
    server, url = serve(store, heap="-Xmx512m")
    codes = {}
    senders = [threading.Thread(target=lambda i=i, path=path: codes.update({f"{path} {i}": put(url, f"{name}{i}", path)[0]})) for i, path in enumerate(paths)]
    for sender in senders:
        sender.start()
    for sender in senders:
        sender.join()
    bad = exhausted(server) or not set(codes.values()) <= {200, 400, 429}
    told = f"{name}: {codes}, heap exhausted: {exhausted(server)}"
    print(told, flush=True)
    server.kill()
    return told if bad else None


def doubles(path, count):
    with open(path, "wb") as out:
        out.write(b'{"id":"a","v":[' + b"0," * count + b"0]}\n")
    return path


build("V", 'record Post(String id, List<Double> v) {} public void define(Pipeline p) { p.output("posts", p.input(Input.of("posts", Post.class, "id")), "id"); }', "v.jar")
df("init", "vectors", "--pipeline", "V", "--jar", "v.jar")
long_line, pages = line("line.jsonl.gz", 58 << 20), big("pages.parquet", 900, 100_000, 6)
if trial("store", "line-alone", [long_line]) or trial("store", "pages-alone", [pages]) or trial("vectors", "few-doubles", [doubles("few.jsonl", 100_000)]):
    broken("a control failed")
found = list(filter(None, [trial("store", "side-by-side", [pages] + [long_line] * 3), trial("vectors", "doubles", [doubles("many.jsonl", 14_000_000)])]))
verdict(found, "; ".join(found) or "all fitted, or were refused")
