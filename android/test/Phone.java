package org.floodline;

import android.content.ComponentName;
import android.content.Context;
import android.content.Intent;
import android.content.ServiceConnection;
import android.net.Uri;
import android.os.Handler;
import android.view.View;
import android.webkit.WebView;
import android.widget.TextView;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.Scanner;
import java.util.TreeMap;

/** Plays Android and the volunteer. It reads one action a line, and prints what is on the screen when asked. */
public final class Phone {
    private static final Handler MAIN_THREAD = new Handler(null);
    private static final Map<String, View> VIEWS = new TreeMap<>();
    private static NodeService service;
    private static MainActivity activity;

    public static void main(String[] arguments) {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            System.exit(1);
        });
        for (Scanner actions = new Scanner(System.in); actions.hasNextLine(); ) {
            String[] words = actions.nextLine().split(" ", 3);
            MAIN_THREAD.post(() -> act(words));
        }
    }

    private static void act(String[] words) {
        switch (words[0]) {
            case "boot" -> new BootReceiver().onReceive(new Context() {
                @Override
                public ComponentName startForegroundService(Intent intent) {
                    return startService();
                }
            }, null);
            case "scan" -> launch(new Intent("android.intent.action.VIEW", Uri.parse(words[1])));
            case "type" -> ((TextView) view(words[1])).setText(words[2]);
            case "press" -> view(words[1]).performClick();
            case "look" -> look();
            case "stop" -> {
                service.onDestroy();
                System.exit(0);
            }
            default -> throw new IllegalArgumentException(words[0]);
        }
    }

    private static void look() {
        StringBuilder screen = new StringBuilder("screen:");
        VIEWS.forEach((name, view) -> screen.append(view.getVisibility() == View.VISIBLE ? " " + name : ""));
        System.out.println(screen + " | " + ((TextView) view("problem")).getText());
    }

    private static ComponentName startService() {
        if (service == null) {
            service = new NodeService() {
                @Override
                public String getString(int id) {
                    return nameOf(R$string.class, id);
                }
            };
            service.onCreate();
        }
        service.onStartCommand(null, 0, 0);
        return null;
    }

    private static void launch(Intent intent) {
        if (activity != null) {
            activity.onNewIntent(intent);
            return;
        }
        activity = new MainActivity() {
            @Override
            public Intent getIntent() {
                return intent;
            }

            @Override
            public View findViewById(int id) {
                return view(nameOf(R$id.class, id));
            }

            @Override
            public ComponentName startForegroundService(Intent intent) {
                return startService();
            }

            @Override
            public boolean bindService(Intent intent, ServiceConnection connection, int flags) {
                return MAIN_THREAD.post(() -> connection.onServiceConnected(null, service.onBind(intent)));
            }
        };
        activity.onCreate(null);
    }

    private static View view(String name) {
        return VIEWS.computeIfAbsent(name, absent -> name.equals("desk") ? new WebView() : new TextView());
    }

    /** Classes that have been through a dex file are no longer nested, hence names such as `R$id`. */
    private static String nameOf(Class<?> resources, int id) {
        try {
            for (Field field : resources.getFields()) {
                if (field.getInt(null) == id) {
                    return field.getName();
                }
            }
            throw new IllegalArgumentException("no resource " + id);
        } catch (IllegalAccessException error) {
            throw new AssertionError(error);
        }
    }
}
