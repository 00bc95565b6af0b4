/** The incremental engine. {@link dev.deltaforge.engine.Engine} is the way in. */
package dev.deltaforge.engine;
