package org.floodline;

import android.app.Notification;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.app.Service;
import android.content.Intent;
import android.net.wifi.WifiManager;
import android.os.Binder;
import android.os.Handler;
import android.os.IBinder;
import android.os.Looper;
import android.os.PowerManager;
import java.io.IOException;

/** The foreground service that runs the node. Its methods are called on the main thread, as are its callbacks. */
public class NodeService extends Service {
    private static final String CHANNEL = "node";
    private static final int NOTIFICATION = 1;

    /** What the phone needs next. */
    enum Stage { NOT_JOINED, STARTING, NEEDS_PASSWORD, READY }

    interface Callback {
        /** `error` is null after a success. */
        void done(String error);
    }

    final class Connection extends Binder {
        NodeService service() {
            return NodeService.this;
        }
    }

    private final Handler mainThread = new Handler(Looper.getMainLooper());
    private Program program;
    /** Null until the phone has joined. */
    private Supervisor supervisor;
    private WifiManager.MulticastLock multicastLock;
    private PowerManager.WakeLock wakeLock;
    private Runnable observer;
    private boolean isDestroyed;

    private final Runnable update = new Runnable() {
        @Override
        public void run() {
            if (isDestroyed) {
                return;
            }
            if (supervisor == null && program.hasJoined()) {
                startNode();
            }
            getSystemService(NotificationManager.class).notify(NOTIFICATION, notification());
            if (observer != null) {
                observer.run();
            }
        }
    };

    @Override
    public void onCreate() {
        program = new Program(this);
        getSystemService(NotificationManager.class).createNotificationChannel(
                new NotificationChannel(CHANNEL, getString(R.string.app_name), NotificationManager.IMPORTANCE_LOW));
    }

    @Override
    public int onStartCommand(Intent intent, int flags, int startId) {
        startForeground(NOTIFICATION, notification());
        update.run();
        return START_STICKY;
    }

    @Override
    public IBinder onBind(Intent intent) {
        return new Connection();
    }

    @Override
    public void onDestroy() {
        isDestroyed = true;
        if (supervisor != null) {
            supervisor.shutDown();
            multicastLock.release();
            wakeLock.release();
        }
    }

    /** `observer` is run whenever the stage or the problem may have changed. It may be null. */
    void observe(Runnable observer) {
        this.observer = observer;
    }

    Stage stage() {
        if (!program.hasJoined()) {
            return Stage.NOT_JOINED;
        }
        if (deskUrl() == null) {
            return Stage.STARTING;
        }
        return program.hasPassword() ? Stage.READY : Stage.NEEDS_PASSWORD;
    }

    /** Null unless the node is running. */
    String deskUrl() {
        return supervisor == null ? null : supervisor.deskUrl();
    }

    /** What is wrong, in words for the volunteer, or null. */
    String problem() {
        if (supervisor == null) {
            return null;
        }
        String failure = supervisor.failure();
        if (failure != null) {
            return String.format(getString(R.string.stopped), failure);
        }
        return supervisor.isDiscoveryFailing() ? getString(R.string.discovery_failing) : null;
    }

    void join(final String code, final String name, final String shelterAddress, Callback callback) {
        new Command(callback) {
            @Override
            void execute() throws IOException, InterruptedException {
                program.join(code, name, shelterAddress);
            }
        }.start();
    }

    void setPassword(final String name, final String password, Callback callback) {
        new Command(callback) {
            @Override
            void execute() throws IOException, InterruptedException {
                program.setPassword(name, password);
            }
        }.start();
    }

    private void startNode() {
        // Without this, the Wi-Fi chip may drop the broadcasts by which devices find each other.
        multicastLock = getSystemService(WifiManager.class).createMulticastLock("floodline");
        multicastLock.acquire();
        // The node's timers stand still while the phone is suspended, and a hub would then vanish from its camp.
        wakeLock = getSystemService(PowerManager.class).newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "floodline:node");
        wakeLock.acquire();
        supervisor = new Supervisor(program, new Runnable() {
            @Override
            public void run() {
                mainThread.post(update);
            }
        });
        supervisor.start();
    }

    private Notification notification() {
        String text = problem();
        if (text == null) {
            int running = deskUrl() == null ? R.string.starting : R.string.running;
            text = getString(program.hasJoined() ? running : R.string.not_joined);
        }
        Intent open = new Intent(this, MainActivity.class);
        return new Notification.Builder(this, CHANNEL)
                .setSmallIcon(R.drawable.waves)
                .setContentText(text)
                .setContentIntent(PendingIntent.getActivity(this, 0, open, PendingIntent.FLAG_IMMUTABLE))
                .build();
    }

    /** Runs a command of the program off the main thread. */
    private abstract class Command extends Thread {
        private final Callback callback;
        private String error;

        Command(Callback callback) {
            this.callback = callback;
        }

        abstract void execute() throws IOException, InterruptedException;

        @Override
        public void run() {
            try {
                execute();
            } catch (IOException | InterruptedException failure) {
                error = String.valueOf(failure.getMessage());
            }
            mainThread.post(new Runnable() {
                @Override
                public void run() {
                    callback.done(error);
                    update.run();
                }
            });
        }
    }
}
