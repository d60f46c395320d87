/** The settings that the caller passes to the optimizer. */
package io.crossdock.sql.optimizer.settings;
