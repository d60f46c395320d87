package io.crossdock.metadata.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;

/** Selects {@link TransportServerRpc}. Ratis instantiates this class by name. */
public final class TransportRpcType implements RpcType {
  static final String SERVER_RPC_KEY = "crossdock.serverRpc";

  @Override
  public String name() {
    return TransportRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new ServerFactory() {
      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return parameters.get(SERVER_RPC_KEY, TransportServerRpc.class);
      }

      @Override
      public RpcType getRpcType() {
        return TransportRpcType.this;
      }
    };
  }
}
