# A cut answer is a step without changes

**Found by** an independent trial of reading and the clients.

**How it showed.** When a connection ended within the headers, Python's follower went on without the step's rows.

**Cause.** Python's HTTP takes the end of a connection for the end of the headers. Both clients took it for the end of a body without a length.

**Fix.** A stream counts only with chunks or a length. In Python, JSON counts only with the field that its request names.

**Test.** `ClientCases.anAnswerThatIsCutAnywhereIsAskedForAgain`, `aStreamWhoseEndCannotBeToldFromACutIsNoStep` and `aGatewaysJsonIsNoAnswer`.

**Cost.** A gateway that ends streams by closing the connection no longer works.
