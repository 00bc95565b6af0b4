# `noindex` after the offset of a time zone was ignored

**Found by** an independent trial of the fixes after 0.4.0.

**How it showed.** `unavailable_after: 25 Jun 2030 15:00:00 GMT+01:00, noindex` left the page among the documents. No release had this.

**Cause.** Any word before a colon, here `gmt+01`, was taken for the name of another robot.

**Fix.** A colon before a digit names no robot.

**Test.** `LinkGraphTest.eachRuleForRobotsIsReadByItself`.

**Cost.** None.
