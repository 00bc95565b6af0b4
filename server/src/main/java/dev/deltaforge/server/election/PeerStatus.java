package dev.deltaforge.server.election;

/**
 * What one server tells another of itself.
 *
 * @param sequence grows with each status, so that a late one is ignored
 * @param news grows with each upload, arrival and announcement
 * @param term the highest that it knows of
 * @param lastLed the last term in which it led, or 0
 * @param lastPublishedIn the last term in which it published a version, or 0
 * @param lacksStorage whether its last call to the storage failed, or is overdue
 * @param missesLeader whether the leader of that term has lately been silent toward it
 * @param hasJustLost whether it has just lost the lead
 * @param queued how many of its uploads wait to be read
 * @param workSeconds how long its run or build has taken so far
 * @param activity null unless it leads
 */
record PeerStatus(
    long sequence,
    long news,
    long term,
    long lastLed,
    long lastPublishedIn,
    boolean lacksStorage,
    boolean missesLeader,
    boolean hasJustLost,
    int uploads,
    int queued,
    long workSeconds,
    Activity activity) {
  static final PeerStatus UNKNOWN =
      new PeerStatus(0, 0, 0, 0, 0, false, false, false, 0, 0, 0, null);

  boolean leadsIn(long current) {
    return activity != null && lastLed == current;
  }
}
