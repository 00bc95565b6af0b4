"""A crawler marks a withdrawn page with "DELETED": true, and still sends its HTML. By its definition webindex
ignores that field, so the page stays indexed, and nothing says so. The answer should name the field. In the control
the marker is in lower case."""
from common import attempt, broken, df, rows, verdict, write


def trial(marker):
    store = f"store-{marker.isupper()}"
    df("init", store, "--pipeline", "webindex", "--partitions", "1")
    pages = [dict(url=f"https://shop.test/{n}", html="<p>recalled kettle</p>", **{marker: True}) for n in range(3)]
    done = attempt("submit", store, write("crawl.jsonl", pages))
    df("run", store)
    return done.stdout + done.stderr, done.returncode == 0 and rows(store, "domain_terms")


if trial("deleted")[1] != []:
    broken("the control kept its pages")
said, terms = trial("DELETED")
verdict(terms and "DELETED" not in said, f"the index has {terms}, and submit said: {' '.join(said.split())}")
