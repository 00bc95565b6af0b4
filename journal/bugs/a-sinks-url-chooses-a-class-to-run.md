# A sink's URL chose a class to run

**Found by** an independent trial of the documented limits, as a lead.

**How it showed.** `sink add` took `socketFactory=` with any class.

**Cause.** The JDBC driver loads the classes that its parameters name.

**Fix.** Such parameters are refused, but for the driver's own classes for TLS.

**Test.** `PostgresSinkIT.aUrlCannotNameAClassButTheDriversOwnForTls`.

**Cost.** A cloud's socket factory or login plug-in needs a proxy instead.
