/** The first five minutes: the whole idea on one screen, through the same calls as any command. */
package dev.deltaforge.cli.demo;
