/**
 * A synthetic crawl and its changes. Start at {@link dev.deltaforge.corpus.Corpus}.
 *
 * <p>A page is a pure function of the seed, its number and the list of loads so far. Nothing is
 * remembered, so any machine can write any shard of any batch, in constant memory. All arithmetic
 * is in integers or {@link java.lang.StrictMath}, so that every machine writes the same lines.
 *
 * <p>Inside, {@code History} replays the loads to get a page's {@code Revision}, {@code Sites}
 * gives the page and its links their addresses, and the {@link dev.deltaforge.corpus.Profile}'s
 * {@code PageWriter} spells it out.
 */
package dev.deltaforge.corpus;
