/** Maps whose answers are saved, such as calls to a model. See {@link CostlyMap}. */
package dev.deltaforge.api.costly;
