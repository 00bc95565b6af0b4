# A link to an odd IPv6 host counted only on a newer Java

**Found by** an independent trial of uploads.

**How it showed.** `http://[::1%＃]/` gave a row of `inlinks` on Java 25, and none on 17.

**Cause.** Once our parser had refused the host, jsoup was asked, and used the running Java's rules.

**Fix.** Such a host is refused in jsoup's base and in its result too.

**Test.** `OtherJavasTest`.

**Cost.** None.
