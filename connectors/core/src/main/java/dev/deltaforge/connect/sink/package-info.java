/** All that the author of a sink imports. Start at {@link dev.deltaforge.connect.sink.Sink}. */
package dev.deltaforge.connect.sink;
