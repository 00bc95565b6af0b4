/** The commands that bring their own data: the demo, and the synthetic crawl. */
package dev.deltaforge.cli.command.sample;
