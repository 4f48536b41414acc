# Makes the kamailio.cfg that Debian ships anchor all calls on Pomona:
#
#   sed --in-place=.orig --file=stock-kamailio.sed /etc/kamailio/kamailio.cfg
#
# Define POMONA_SOCKET and POMONA_SECRET in /etc/kamailio/kamailio-local.cfg.
/^####### Routing Logic/a include_file "/usr/share/pomona/examples/pomona.cfg"
/^\troute(REQINIT);/a\\troute(POMONA_RECOVER);
s/if (!t_relay()) {/if (!route(POMONA_RELAY)) {/
/^reply_route {/,/^}/s/^\treturn;/\troute(POMONA_RESPONSE);\n&/
/^failure_route\[MANAGE_FAILURE\]/,/^}/{
    s/if (t_is_canceled()) exit;/if (t_is_canceled()) { route(POMONA_FAILURE); exit; }/
    s/^\treturn;/\troute(POMONA_FAILURE);\n&/
}
