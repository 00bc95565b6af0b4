/**
 * Which server leads, and how the others reach it.
 *
 * <p>An election only saves wasted work. Two servers that both believe they lead may both run, and
 * the store lets one of them publish. Servers find each other in the store, and claim terms there.
 * All else goes over their HTTP ports. A server repeats a request until some leader has answered
 * it, so the request outlives a leader that dies or freezes.
 */
package dev.deltaforge.server.election;
