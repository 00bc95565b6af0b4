/**
 * Turns a job's graph into operators in stages. Maps, filters and unions need no operator: they run
 * inside the one that feeds them. Every process that plans the same job gets the same plan.
 */
package dev.deltaforge.engine.plan;
