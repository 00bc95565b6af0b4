# A full network restarted a large run

**Found by** [a rehearsal](../where-runs-go.md#the-restart-on-9-workers), and shown by four workers that share 40 Mbit/s.

**How it showed.** Each large run started again with "A worker that holds blocks does not answer", though none had failed. A second time handed it to Spark.

**Cause.** Only whole frames were signs of life, and a parcel is a frame of 512 KiB. Pings and pongs waited behind parcels. So pushes were given up, their pieces came through the leader, the holders seemed silent, and hedges sent whole inboxes again.
The leader's patience also ran from the last parcel for that reader, so one silent moment after that ended the run.

**Fix.** Each 16 KiB of a frame is a sign of life, and the end that takes in a long frame sends pongs unasked. Patience runs from the holder's last frame.

To wait for any link that shows life would let one crawling link hold a run up, where a new start leaves that worker out. So slowness counts against a worker only if it is its own:

- A push gives up on a full link if its peer is silent, or has had twice the time that half of the peers took.
- The leader waits for a slow holder while other workers' parcels are coming in, for up to 30 s a parcel.

**Tests.** The script of this name, `WorkerWorkflowTest.holdersWhoseParcelsAllTakeLongAreWaitedFor` and `LinkTest.anEndThatTakesInALongFrameSaysSo`. `aLoneHolderOnACrawlingLinkIsNot` holds the bound.

**Cost.** Two reads of the clock a frame, and five pongs a second on a link that is busy.
