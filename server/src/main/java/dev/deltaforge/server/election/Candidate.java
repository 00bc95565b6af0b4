package dev.deltaforge.server.election;

/**
 * A server that takes part in the election.
 *
 * @param standby whether it is a follower that holds warm executors
 */
public record Candidate(String url, boolean leader, boolean standby) {}
