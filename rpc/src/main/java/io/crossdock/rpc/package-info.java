/**
 * Authenticated, multiplexed transport.
 *
 * <h2>Lanes and windows</h2>
 *
 * <p>Nodes connect on demand, authenticated by an HMAC of the node secret, and with TLS if they
 * have a certificate. Messages are sent in frames of 64 KiB, in lane order; waiting lanes share one
 * frame in 17.
 *
 * <p>Between hosts, a message of 32 KiB or more needs room in the sender's window, and batch reads
 * and replicas also in the receiver's. A node's window is twice the measured product of bandwidth
 * and delay, from 4 to 64 MiB. Blob store and Kafka traffic bypasses it.
 *
 * <ul>
 *   <li>{@code CONTROL}, {@code STREAM}: Master messages, stream channels. Starts a transfer when:
 *       Always.
 *   <li>{@code SHORT_QUERY}: Stages with at most 1 MiB per task. Starts a transfer when: Its bytes
 *       in flight are below the window.
 *   <li>{@code QUERY}: Other reads of queries. Starts a transfer when: Both query lanes' bytes are
 *       below the window, or it has none.
 *   <li>{@code BATCH}: Reads of batch jobs. Starts a transfer when: It has none; without queries,
 *       up to half the window.
 *   <li>{@code BULK}: Replicas and cache copies. Starts a transfer when: Other lanes are idle, up
 *       to a quarter of the window; otherwise once per 200 ms.
 * </ul>
 *
 * <p>One peer gets at most half of a lane's window. After 200 ms a transfer counts only against its
 * peer, so a frozen peer stops no other.
 */
package io.crossdock.rpc;
