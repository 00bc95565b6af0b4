# A source takes a newer file before an older one

**Found by** an independent trial of clients' requests, and again by one of a new user.

**How it showed.** With no fault, 13 of 800 keys had an older file's value.

**Cause.** A listing is no single moment: it passed a file's place before the file landed, and then saw a newer one.

**Fix.** A listing that finds files is followed by a second, which is taken up to the end of the first.

**Test.** `UnseenWritersTest.aFileThatLandsDuringAListingIsNotOvertaken`.

**Cost.** Two listings for each look that finds a file.
