package dev.deltaforge.server.election;

/** A server that takes part in the election. */
public record Candidate(String url, boolean leader) {}
