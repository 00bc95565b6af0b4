/** One task's reads and writes of saved sets, and the names that those sets go by. */
package dev.deltaforge.engine.state;
