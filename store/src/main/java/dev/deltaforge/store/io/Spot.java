package dev.deltaforge.store.io;

/** One byte of a file. */
public record Spot(String path, long position) {}
