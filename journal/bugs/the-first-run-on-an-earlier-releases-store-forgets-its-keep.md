# The first run on an earlier release's store forgot what to keep

**Found by** an independent trial of the operator's tools.

**How it showed.** An earlier release's servers kept 60 versions. A plain `run` on their store, or on its restored backup, expired all but 48.

**Cause.** Those releases recorded no rule, and no rule means the default.

**Fix.** If a store without a rule has over 48 versions that an earlier release published, a clean-up without options expires nothing until a server has started, and warns of that.
To record their count as the rule would make one old pin permanent.

**Test.** `EarlierFormatsTest.moreVersionsThanTheDefaultStayUntilAServerStarts`, and the script of this name.

**Cost.** A clean-up without options in a store without a rule may read one more entry's header. Such an old store that is never served grows until one `clean --keep 48`. One that had 48 versions or fewer shows nothing of its rule, and gets the default.
