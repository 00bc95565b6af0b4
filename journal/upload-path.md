# From an upload's first byte to its run's first order

**The question for a cluster.** A machine's two uploads now share one file, which halves the NameNode's work but makes the first upload wait for the second, and sends 6 MB after the parsing instead of 3.
On one machine the replicas cross no network and the cores are shared. Only separate machines of one core can show whether that trade pays, and what the chain of calls costs with real round trips.
