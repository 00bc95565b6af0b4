# Ignoring noise

## The problem

Most refetched pages differ only in tokens that nobody sees. A day of such pages cost [more than the rerun](noisy-day.md) that we replace, and wrote every byte.
Only the job knows which bytes matter, so an input may now declare a function, `Input.readAs`, whose result is all that the job sees.

## What to keep

| option | for | against |
| --- | --- | --- |
| Store only the function's result | A prototype's day cost 0.53 of `d0316ed3`, and wrote under 2% of its bytes. Markers need no change | `verify` cannot cover the parser, a new parser has no pages to read, and exports give results |
| Also keep each upload's gzip for a day | Almost no CPU | It writes 0.22 of the bytes, and lacks the pages that were not refetched |
| **Keep the raw page of each real change** | `verify` and full runs cover the parser. Under one function, the tables equal a rerun's | Another function reads an earlier fetch |

We chose the third. The prototype's write-up had rejected it, since a new parser would silently differ from a rerun. So that change is never silent: it takes `deploy --reread`, and drops the validators, or revisits would confirm the earlier page for ever.
We have not measured the first and the third side by side.

## Decisions

- **A noise marker has the kept record's fingerprint,** so runs and clean-up treat it as any marker. It differs only in ending a quarantine, as the whole line would have. Otherwise the tables would depend on what a cache knew.
- **The cutover fences the batch log.** To check the function on acceptance is not enough, since a writer may stall after the check. `qa/model/noise.pml` has that variant.
- **The function runs only in a process that can be ended.** A lone server forwards uploads to its child, and has it parse the inbox too. For lines that a server parses by itself, such as a source's, it sends the child or an ingest process only those whose bytes have changed. Parsing tasks have no fingerprints, so a cluster without ingest processes keeps all lines whole.
- **A changed page is parsed once** on a lone server, whose child keeps the result for the run. A full run never uses those results, and so shows a function that is not pure.
- **`webindex` declares `Extract`,** and not its parsed page, since real sites put tokens in the fragments of their links.

## Another Java

At first a new Java counted as no change. But a function may depend on Java's Unicode tables or its URL parser, [as ours did](other-javas.md), and would then read an earlier fetch just as a new parser does.

To put Java's version in the function's hash would record the Java of whoever deploys, and servers change theirs without a deployment. So each version records the platform on which its function ran, and a run on another is refused until a deployment consents.
The platform also has a number for the API's own classes, which no function's hash covers. It is raised by hand. The state format would be too coarse: most releases raise it, and each consent costs a crawl without revisits.
