package dev.deltaforge.server.election;

/** A server that stands for election. */
public record Member(String url, boolean leader) {}
