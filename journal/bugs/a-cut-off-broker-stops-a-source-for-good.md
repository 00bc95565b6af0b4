# A cut-off broker stopped a source for good

**Found by** an independent trial of the connectors.

**How it showed.** A sound position was given up, and only a reload went on.

**Cause.** A deposed leader's short log counted as lost messages.

**Fix.** The clients start anew from brokers that know the current leaders. A loss is saved only if those have not changed meanwhile.

**Test.** `a-cut-off-broker-stops-a-kafka-source-for-good.py`.
