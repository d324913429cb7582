package org.floodline;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;

/** Starts the node after a boot or an upgrade, on a phone that has joined. */
public final class BootReceiver extends BroadcastReceiver {
    @Override
    public void onReceive(Context context, Intent intent) {
        if (new Program(context).hasJoined()) {
            context.startForegroundService(new Intent(context, NodeService.class));
        }
    }
}
