//! systemd units for the nodes of a bundle.

use kiroa_types::NodeId;

/// Returns a unit that runs `node` from a bundle installed at `/var/lib/kiroa`.
pub(crate) fn format_unit(node: NodeId) -> String {
    format!(
        "[Unit]
Description=Kiroa node {node}
Wants=network-online.target
# A replica is ready only once its peers run, so the boot must not wait for it.
After=network-online.target multi-user.target
StartLimitIntervalSec=0

[Service]
Type=notify
TimeoutStartSec=infinity
User=kiroa
ExecStart=/usr/local/bin/kiroa node --dir /var/lib/kiroa --name {node} --log-json
Restart=always
RestartSec=200ms
# Status 78 is a start-up error that a restart cannot fix.
RestartPreventExitStatus=78
# A node limits its own stop, unless it must finish a repair of damaged files.
TimeoutStopSec=infinity
LimitNOFILE=65536
# Permits threads.realtime_priority up to 9.
LimitRTPRIO=10
NoNewPrivileges=yes
ProtectSystem=strict
ReadWritePaths=/var/lib/kiroa/data

[Install]
WantedBy=multi-user.target
"
    )
}
