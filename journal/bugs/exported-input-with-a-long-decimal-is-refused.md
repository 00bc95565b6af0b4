# An exported input with a long decimal was refused

**Found by** an independent trial of the clients and connectors.

**How it showed.** A decimal of 998 digits was accepted, and its export was not.

**Cause.** The limit of 1,000 counted characters, and an export may add a point, zeros or an exponent.

**Fix.** It counts significant digits, and allows 64 other characters.

**Test.** `EverydayTypesTest.aDecimalOfAThousandDigitsIsTakenInTheFormInWhichItIsShown`.

**Cost.** None.
