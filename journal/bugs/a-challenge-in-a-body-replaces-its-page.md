# A challenge without a header of its own replaced its page

**Found by** an independent trial by a web-search engineer.

**How it showed.** Imperva and Anubis answer with 200 and a page of their own, which replaced the kept one.

**Cause.** Firewalls were known only by headers.

**Fix.** `Firewalls` has one table of makers' markers, in headers and in bodies of up to 64 KiB with the status 200, 401 or 403. Imperva adds its script to real pages too, so its challenge must also say `noindex` and have no title.

An unknown firewall's challenge with 200 has the bytes of a sound page: a site may replace any page by a small one with a script and `noindex`. So that stays, and the manual names the firewalls that are known.

**Test.** `MisreadWarcTest.aKnownChallengeLeavesThePage`.

**Cost.** One search of each small page in an archive.
