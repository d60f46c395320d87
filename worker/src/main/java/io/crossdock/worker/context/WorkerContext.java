package io.crossdock.worker.context;

import io.crossdock.connectors.bucket.BucketStore;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.exchange.channel.ChannelManager;
import io.crossdock.execution.operator.JoinInputCache;
import io.crossdock.execution.scheduler.CpuScheduler;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.IoScheduler;
import io.crossdock.storage.PackingBlobStore;
import io.crossdock.vector.memory.MemoryPool;

/** The services of a worker process, which tasks of all classes share. */
public record WorkerContext(
    WorkerConfig config,
    Transport transport,
    CpuScheduler cpuScheduler,
    MemoryPool memoryPool,
    IoScheduler ioScheduler,
    PackingBlobStore blobStore,
    SegmentStore segmentStore,
    ChannelManager channels,
    Connectors connectors,
    JoinInputCache joinInputCache,
    BucketStore bucketStore) {}
