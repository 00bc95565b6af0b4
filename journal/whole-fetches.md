# Whole fetches, and building on `webindex`

## The problem

A trial archived a 301, its 302 and the final 200, and its job got one row. So links never reached a moved page, and `X-Robots-Tag` could not be obeyed. The same team wrote a second parser, three times as costly as all of `webindex`, because ours gave neither pages nor titles.

## How an input asks for fetches

| option | for | against |
| --- | --- | --- |
| A fixed record `Fetch`, and `headers("Location")` on the input | The trial's own wish | The list of headers is a second schema. Deployments, repeats and the waiting job would each need a rule for it |
| An annotation on the record | Explicit | A deployment could add it, and the kept input would silently lack all earlier redirects |
| **The record's shape:** a required `status` | The rules for schemas already refuse a new required field, and keep a waiting job's new header. Such an input refused every page before, so no job changes | It is a convention. `Input.fetches` only checks it |

Headers lie in a record of their own. As fields of the fetch itself, a site could have filled any optional field by sending a header of its name.
`html` must be optional. With an empty string for a redirect, a job that dropped `status` would have taken the kept redirects for pages.

**Revisits were the trap.** A revisit record says that the body is the same, and we took that for "the record is the same". A new `noindex` header would have been lost for good. So a whole fetch's validators are also stored mixed with its status, type and declared headers, and a revisit that states others matches nothing. A 304 that repeats only some of the declared headers is fetched again, which is wasteful but safe.

## The parser

`webindex` must not pay for titles, so the tokenizer is unchanged. `Head` walks the finished tree, and gives jsoup the few `<link>` and `<meta>` tags whose bytes have the wanted word. For the same reason `webindex` does not include `ParsedPages`, whose saved rows hold each page's text.

We did not move `webindex` into a Maven module of its own. The examples' jar is small, and a move would have changed every deployed class name.

## `linkgraph`

- **Chains take `rounds(20)`, not `untilStable`.** Otherwise any site could stop all versions with a long chain. Values start as "nowhere" and come back from a chain's end, so a cycle never changes and costs nothing.
- **Redirects and canonical links are two loops.** In one, a page whose canonical link redirects back to it is a cycle, and its links would be dropped.
- **A cluster's label starts as the first neighbour,** not the page's own URL. The first page of a huge band then gets one message many times, and not a million different ones.

`LinkGraphIT` compares each version with a Python program that reads wget's archives itself. It shares only the definition of the MinHash.
