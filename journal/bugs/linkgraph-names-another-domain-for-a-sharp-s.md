# `linkgraph` named another domain for a sharp s

**Found by** an independent trial of the fixes after 0.4.0.

**How it showed.** A link to `straße.test` was published as one to `strasse.test`. No release had this.

**Cause.** `java.net.IDN` follows the rules of 2003, which replace or drop four characters that are now part of names.

**Fix.** A host with one of them stays as written, as in 0.4.0.

**Test.** `LinkGraphTest.aSharpSNamesNoOtherDomain`.

**Cost.** Such a link does not meet the fetch of its `xn--` address.
