import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.archive.Archive;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.*;
import io.aeron.driver.Configuration;
import io.aeron.driver.MediaDriver;
import io.aeron.logbuffer.Header;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.*;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.zip.CRC32;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One Aeron Cluster replica, configured by the system properties in aeron.go. Arguments: CLIENT_PORT LOOP_COUNT.
 * A log entry is a 4-byte connection index and the payload. The service counts and checksums the payloads.
 */
public final class AeronReplica implements ClusteredService {
    // The sizes and limits of the protocol in tcp_client.go.
    private static final int PREFIX_SIZE = 4, REPLY_SIZE = 12, MAX_PAYLOAD_SIZE = 1024, MAX_IN_FLIGHT_COUNT = 64;
    private static final CountDownLatch leaderElected = new CountDownLatch(1);
    private static volatile long appliedCount;

    private final UnsafeBuffer reply = new UnsafeBuffer(new byte[PREFIX_SIZE + REPLY_SIZE]);
    private final byte[] payload = new byte[MAX_PAYLOAD_SIZE];
    private final CRC32 checksum = new CRC32();
    private Cluster cluster;

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        ConsensusModule.Context consensus = new ConsensusModule.Context();
        ClusteredMediaDriver.launch(new MediaDriver.Context(), new Archive.Context(), consensus);
        ClusteredServiceContainer.launch(new ClusteredServiceContainer.Context().clusteredService(new AeronReplica()));
        boolean isLeader = consensus.clusterMemberId() == consensus.appointedLeaderId();
        if (isLeader) leaderElected.await();
        List<Gateway> gateways = new ArrayList<>();
        while (gateways.size() < Integer.parseInt(arguments[1])) gateways.add(new Gateway(gateways.size(), isLeader));
        for (Gateway gateway : gateways) gateway.bindListener(Integer.parseInt(arguments[0]));
        for (Gateway gateway : gateways) new Thread(gateway::runLoop).start();
    }

    /** Reports whether an offer with this result must be repeated, and throws if it cannot succeed. */
    private static boolean needsRetry(long result) {
        if (result == Publication.BACK_PRESSURED || result == Publication.ADMIN_ACTION) return true;
        if (result < 0) throw new IllegalStateException("offer returned " + Publication.errorString(result));
        return false;
    }

    public void onSessionMessage(
            ClientSession session, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        buffer.getBytes(offset + PREFIX_SIZE, payload, 0, length - PREFIX_SIZE);
        checksum.reset();
        checksum.update(payload, 0, length - PREFIX_SIZE);
        appliedCount++;
        reply.putInt(0, buffer.getInt(offset));
        reply.putLong(PREFIX_SIZE, appliedCount);
        reply.putInt(PREFIX_SIZE + Long.BYTES, (int) checksum.getValue());
        while (needsRetry(session.offer(reply, 0, reply.capacity()))) cluster.idleStrategy().idle();
    }

    public void onStart(Cluster cluster, Image snapshot) { this.cluster = cluster; }
    public void onRoleChange(Cluster.Role role) { if (role == Cluster.Role.LEADER) leaderElected.countDown(); }
    public void onSessionOpen(ClientSession session, long timestamp) {}
    public void onSessionClose(ClientSession session, long timestamp, CloseReason reason) {}
    public void onTimerEvent(long correlationId, long timestamp) {}
    public void onTakeSnapshot(ExclusivePublication publication) {}
    public void onTerminate(Cluster cluster) {}

    private static final class Connection {
        SocketChannel channel;
        int index;
        byte[] partialRequest = new byte[0];
        final ByteBuffer replies = ByteBuffer.allocate(REPLY_SIZE * MAX_IN_FLIGHT_COUNT).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** An event loop that multiplexes TCP connections over one cluster session. A follower's only answers queries. */
    private static final class Gateway implements EgressListener {
        private final List<Connection> connections = new ArrayList<>(), connectionsWithReplies = new ArrayList<>();
        private final ByteBuffer input = ByteBuffer.allocateDirect(256 << 10);
        private final UnsafeBuffer inputView = new UnsafeBuffer(input);
        private final IdleStrategy idleStrategy =
            Configuration.agentIdleStrategy(System.getProperty("aeron.cluster.idle.strategy"), null);
        private final ServerSocketChannel listener = ServerSocketChannel.open();
        private final Selector selector = Selector.open();
        private final AeronCluster session;

        Gateway(int loopIndex, boolean isLeader) throws IOException {
            session = !isLeader ? null : AeronCluster.connect(new AeronCluster.Context().ingressChannel("aeron:ipc")
                .egressChannel("aeron:ipc").egressStreamId(1000 + loopIndex).egressListener(this));
        }

        void bindListener(int port) throws IOException {
            listener.setOption(StandardSocketOptions.SO_REUSEPORT, true)
                .bind(new InetSocketAddress("127.0.0.1", port), 4096)
                .configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
        }

        void runLoop() {
            try {
                while (true) {
                    int workCount = session == null ? selector.select(this::handleKey)
                        : selector.selectNow(this::handleKey) + pollReplies();
                    connectionsWithReplies.forEach(this::writeReplies);
                    connectionsWithReplies.clear();
                    idleStrategy.idle(workCount);
                }
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }

        private int pollReplies() {
            int totalCount = 0;
            for (int count = session.pollEgress(); count > 0; count = session.pollEgress()) totalCount += count;
            return totalCount;
        }

        public void onMessage(long sessionId, long time, DirectBuffer buffer, int offset, int length, Header header) {
            appendReply(connections.get(buffer.getInt(offset)), buffer.getLong(offset + PREFIX_SIZE),
                buffer.getInt(offset + PREFIX_SIZE + Long.BYTES));
        }

        private void appendReply(Connection connection, long position, int checksum) {
            if (connection.replies.position() == 0) connectionsWithReplies.add(connection);
            connection.replies.putLong(position).putInt(checksum);
        }

        private void writeReplies(Connection connection) {
            try {
                connection.replies.flip();
                while (connection.replies.hasRemaining()) connection.channel.write(connection.replies);
            } catch (IOException error) {
                CloseHelper.quietClose(connection.channel);
            }
            connection.replies.clear();
        }

        private void handleKey(SelectionKey key) {
            try {
                if (key.isAcceptable()) acceptConnection();
                else readRequests((Connection) key.attachment());
            } catch (IOException error) {
                // The driver closes its connections with a reset, and reports any other failure itself.
                CloseHelper.quietClose(key.channel());
            }
        }

        private void acceptConnection() throws IOException {
            Connection connection = new Connection();
            connection.index = connections.size();
            connection.channel = listener.accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
            connection.channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, connection);
            connections.add(connection);
        }

        private void readRequests(Connection connection) throws IOException {
            int readSize = connection.channel.read(input.clear().put(connection.partialRequest));
            if (readSize < 0) connection.channel.close();
            int offset = 0, end = input.position();
            while (end - offset >= PREFIX_SIZE && end - offset >= PREFIX_SIZE + inputView.getInt(offset)) {
                int size = PREFIX_SIZE + inputView.getInt(offset);
                inputView.putInt(offset, connection.index);
                if (size == PREFIX_SIZE) appendReply(connection, 1 + appliedCount, 0);
                else while (needsRetry(session.offer(inputView, offset, size))) idleStrategy.idle(pollReplies());
                offset += size;
            }
            connection.partialRequest = new byte[end - offset];
            inputView.getBytes(offset, connection.partialRequest);
        }
    }
}
