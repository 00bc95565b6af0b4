# With TLS, a cluster without its store was healthy

**Found by** an independent trial of other platforms.

**How it showed.** Every server answered 503, and `cluster status` listed no problem.

**Cause.** The launcher cannot check the certificate, so it must send no token, and it only opened the port.

**Fix.** Under TLS it asks `/readyz`, which needs no token, and says only whether the server reaches its store and leads. It asks ingest processes whether they are listed. To trust the keystore's certificate would need that file and its password wherever `cluster status` runs.

**Test.** `StoreCheckRouteTest`, and `qa/defects/cluster/with-tls-a-cluster-without-its-store-is-healthy.py`.

**Cost.** A client without a token can cause one look at the store a second.
